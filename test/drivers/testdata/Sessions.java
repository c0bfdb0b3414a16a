import java.io.StringReader;
import java.math.BigDecimal;
import java.net.URI;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Savepoint;
import java.sql.Statement;
import java.time.OffsetDateTime;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;
import org.postgresql.PGConnection;

/** Uses the session features of JDBC in the PostgreSQL database at the URL in arguments[0]. */
public class Sessions {
    static URI address;

    static Connection openConnection(String options) throws SQLException {
        String[] login = (address.getUserInfo() + ":").split(":", -1);
        String url = "jdbc:postgresql://" + address.getHost() + ":" + address.getPort() + address.getPath() + "?" + options;
        return DriverManager.getConnection(url, login[0], login[1]);
    }

    static void checkEqual(Object actual, String expected) {
        if (!String.valueOf(actual).equals(expected)) {
            throw new AssertionError(actual + ", expected " + expected);
        }
    }

    static List<Object> readColumn(ResultSet rows, String name) throws SQLException {
        List<Object> values = new ArrayList<>();
        while (rows.next()) {
            values.add(rows.getObject(name));
        }
        return values;
    }

    static String getErrorCode(Connection connection, String sql) {
        try (Statement statement = connection.createStatement()) {
            statement.setQueryTimeout(1);
            statement.execute(sql);
            return null;
        } catch (SQLException failure) {
            return failure.getSQLState();
        }
    }

    static void insertBatch(Connection connection) throws SQLException {
        PreparedStatement insert = connection.prepareStatement("INSERT INTO parcels (code, amount, sent, sizes) VALUES (?, ?, ?, ?)", new String[] {"id"});
        for (int index = 0; index < 3; index++) {
            insert.setObject(1, new UUID(0, index));
            insert.setBigDecimal(2, new BigDecimal("12.5"));
            insert.setObject(3, OffsetDateTime.parse("2026-03-01T09:00+09:00"));
            insert.setArray(4, connection.createArrayOf("int4", new Integer[] {index, null}));
            insert.addBatch();
        }
        checkEqual(Arrays.toString(insert.executeBatch()), "[1, 1, 1]");
        checkEqual(readColumn(insert.getGeneratedKeys(), "id"), "[1, 2, 3]");
    }

    /** The driver names the statement and switches to binary results at the fifth execution. */
    static void repeatQuery(Connection connection) throws SQLException {
        PreparedStatement select = connection.prepareStatement("SELECT * FROM parcels WHERE id = ?");
        for (int index = 0; index < 8; index++) {
            if (index == 7) { // The driver prepares a stale statement again.
                connection.createStatement().execute("ALTER TABLE parcels ADD note text");
            }
            select.setInt(1, 2);
            ResultSet row = select.executeQuery();
            row.next();
            checkEqual(List.of(row.getObject(2), row.getObject(3), row.getObject(4, OffsetDateTime.class), Arrays.toString((Object[]) row.getArray(5).getArray())),
                "[00000000-0000-0000-0000-000000000001, 12.50, 2026-03-01T00:00Z, [1, null]]");
        }
    }

    static void useTransactions(Connection connection) throws Exception {
        connection.setAutoCommit(false);
        checkEqual(connection.unwrap(PGConnection.class).getCopyAPI().copyIn("COPY parcels (amount) FROM STDIN", new StringReader("1\n".repeat(997))), "997");
        Statement scan = connection.createStatement();
        scan.setFetchSize(7);
        ResultSet rows = scan.executeQuery("SELECT id FROM parcels ORDER BY id");
        Savepoint savepoint = connection.setSavepoint();
        checkEqual(getErrorCode(connection, "UPDATE parcels SET id = 1"), "23505");
        connection.rollback(savepoint);
        checkEqual(readColumn(rows, "id").size(), "1000");
        connection.commit();
        connection.setTransactionIsolation(Connection.TRANSACTION_SERIALIZABLE);
        connection.setReadOnly(true);
        checkEqual(getErrorCode(connection, "DELETE FROM parcels"), "25006");
        connection.rollback();
        checkEqual(getErrorCode(connection, "SELECT count(*) FROM parcels a, parcels b, parcels c, parcels d"), "57014");
        connection.rollback();
    }

    public static void main(String[] arguments) throws Exception {
        address = new URI(arguments[0]);
        for (String options : List.of("", "autosave=always", "preferQueryMode=extendedForPrepared")) {
            try (Connection connection = openConnection("currentSchema=shipping&" + options)) {
                connection.createStatement().execute("DROP SCHEMA IF EXISTS shipping CASCADE; CREATE SCHEMA shipping;"
                    + "CREATE TABLE parcels (id serial PRIMARY KEY, code uuid, amount numeric(10, 2), sent timestamptz, sizes integer[])");
                checkEqual(connection.getSchema(), "shipping");
                insertBatch(connection);
                repeatQuery(connection);
                useTransactions(connection);
            }
        }
    }
}
