// Runs transactions on the pool of docs/drivers.md. See replacement_test.go.
import com.zaxxer.hikari.HikariConfig;
import com.zaxxer.hikari.HikariDataSource;
import java.security.Security;
import javax.sql.DataSource;

public class Pool {
    static DataSource createPool() {
        Security.setProperty("networkaddress.cache.ttl", "1");
        Security.setProperty("networkaddress.cache.negative.ttl", "1");
        System.setProperty("com.zaxxer.hikari.aliveBypassWindowMs", "-1");
        var config = new HikariConfig();
        config.setJdbcUrl("jdbc:postgresql://" + System.getenv("HOSTS").replace(",", ":4003,") + ":4003/quorate"
            + "?loadBalanceHosts=true&hostRecheckSeconds=1&connectTimeout=2&socketTimeout=10"
            + "&sslmode=verify-full&sslrootcert=" + System.getenv("CA_FILE"));
        config.setUsername("quorate");
        config.setPassword(System.getenv("PASSWORD"));
        config.setMaxLifetime(300_000);
        return new HikariDataSource(config);
    }

    static void runTransaction(DataSource pool, String name) throws Exception {
        Thread.sleep(20);
        try (var connection = pool.getConnection(); var insert = connection.prepareStatement("INSERT INTO entries VALUES (?)")) {
            connection.setAutoCommit(false);
            insert.setString(1, name);
            for (int count = 0; count < 2; count++) {
                insert.executeUpdate();
                Thread.sleep(50);
            }
            connection.commit();
        }
        try (var connection = pool.getConnection(); var select = connection.prepareStatement("SELECT count(*) FROM entries WHERE worker = ?")) {
            select.setString(1, name);
            select.executeQuery();
        }
    }

    static void runWorker(DataSource pool, int worker) {
        while (!System.out.checkError()) {
            try {
                runTransaction(pool, "jdbc" + worker);
                System.out.println(worker + " ok");
            } catch (Exception error) {
                System.out.println(worker + " " + error.toString().replace('\n', ' '));
            }
        }
    }

    public static void main(String[] arguments) {
        var pool = createPool();
        for (int index = 0; index < Integer.parseInt(System.getenv("WORKER_COUNT")); index++) {
            int worker = index;
            new Thread(() -> runWorker(pool, worker)).start();
        }
    }
}
