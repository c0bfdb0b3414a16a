import java.math.BigDecimal;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.sql.Timestamp;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Scanner;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;

/** Runs one iteration of the freight transactions with JDBC for each input line. */
public class Freight {
    static Connection connectToCluster(String url) throws SQLException {
        MatchResult parts = Pattern.compile("//([^:@]+):?(.*)@(.*)target_session_attrs=(.*)").matcher(url).results().findFirst().get();
        String serverType = parts.group(4).replace("standby", "secondary");
        return DriverManager.getConnection(
            "jdbc:postgresql://" + parts.group(3) + "hostRecheckSeconds=0&targetServerType=" + serverType, parts.group(1), parts.group(2));
    }

    static List<Object[]> runStatement(Connection connection, String sql, Object... parameters) throws SQLException {
        try (PreparedStatement statement = connection.prepareStatement(sql)) {
            for (int index = 0; index < parameters.length; index++) {
                statement.setObject(index + 1, parameters[index]);
            }
            statement.setFetchSize(4);
            List<Object[]> rows = new ArrayList<>();
            for (ResultSet results = statement.execute() ? statement.getResultSet() : null; results != null && results.next(); ) {
                Object[] row = new Object[results.getMetaData().getColumnCount()];
                for (int index = 0; index < row.length; index++) {
                    row[index] = results.getObject(index + 1);
                }
                rows.add(row);
            }
            return rows;
        }
    }

    static void checkTypes(Connection connection) throws SQLException {
        Object[] expected = {
            Long.MAX_VALUE, 0.1, "K\u00f6ln", new byte[] {0, -1}, true, Timestamp.valueOf("2026-03-01 10:20:30.456"), new BigDecimal("12.25"),
        };
        runStatement(connection, "REPLACE INTO samples VALUES (?, ?, ?, ?, ?, ?, ?)", expected);
        Object[] actual = runStatement(connection, "SELECT * FROM samples WHERE id = ? AND created = ?", expected[0], expected[5]).get(0);
        if (!Arrays.deepEquals(actual, expected)) {
            throw new AssertionError("read " + Arrays.deepToString(actual) + ", expected " + Arrays.deepToString(expected));
        }
    }

    static String runIteration(Connection connection, int id, long number) throws SQLException {
        try (Statement batch = connection.createStatement()) {
            batch.addBatch("SET quorate.idempotency_key = 'track-%d-%d'".formatted(id, number));
            batch.addBatch("UPDATE shipments SET status = status + 1, updated_at = %d WHERE id = %d".formatted(number, id));
            batch.addBatch("INSERT INTO shipment_events VALUES (NULL, %d, %d, 'Hamburg', %2$d)".formatted(id, number));
            batch.executeBatch();
        }

        connection.setAutoCommit(false);
        runStatement(connection, "SELECT set_config('quorate.idempotency_key', ?, true)", "bill-" + id + "-" + number);
        runStatement(connection, "INSERT INTO invoices (account_id, shipment_id, amount_cents, created_at) VALUES (?, ?, 100, ?)", id, id, number);
        runStatement(connection, "UPDATE accounts SET balance_cents = balance_cents + ? WHERE id = ?", 100, id);
        connection.commit();

        Object[] shipment = runStatement(connection, "SELECT * FROM shipments WHERE id = ?", id).get(0);
        List<Object[]> events = runStatement(connection, "SELECT * FROM shipment_events WHERE shipment_id = ? ORDER BY id DESC LIMIT ?", id, 10);
        Object[] account = runStatement(connection, "SELECT balance_cents FROM accounts WHERE id = ?", id).get(0);
        connection.setAutoCommit(true);
        if (events.size() != Math.min(number, 10)) {
            throw new AssertionError("read " + events.size() + " events in iteration " + number);
        }
        return shipment[2] + " " + events.get(0)[2] + " " + account[0];
    }

    public static void main(String[] arguments) throws SQLException {
        Connection connection = null;
        for (Scanner input = new Scanner(System.in); input.hasNext(); ) {
            int id = input.nextInt();
            long number = input.nextLong();
            try {
                if (connection == null || connection.isClosed()) {
                    connection = connectToCluster(arguments[0]);
                }
                checkTypes(connection);
                System.out.println(runIteration(connection, id, number));
            } catch (SQLException error) {
                System.out.println("error " + error.getSQLState() + " " + error.getMessage().replace('\n', ' '));
                if (connection != null) {
                    connection.close();
                }
            }
        }
    }
}
