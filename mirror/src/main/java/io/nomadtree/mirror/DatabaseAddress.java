package io.nomadtree.mirror;

import io.nomadtree.server.json.Arguments;
import java.net.URLDecoder;
import java.nio.charset.StandardCharsets;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Objects;
import java.util.Properties;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.postgresql.Driver;

/** A PostgreSQL database, and the schema of the mirror in it. No message shows its password. */
public final class DatabaseAddress {
  private static final Pattern FORMAT =
      Pattern.compile(
          "(?:jdbc:)?postgres(?:ql)?://(?:(?<user>[^:@/]*)(?::(?<password>[^/]*))?@)?(?<rest>[^@/]+/[^?]+(?:\\?.*)?)");

  private static final int LOGIN_TIMEOUT_SECONDS = 30;

  private final String jdbcUrl;
  private final Properties properties = new Properties();
  private final String schema;

  /** Throws {@code MALFORMED} unless {@code url} is a connection URI as psql takes it. */
  public DatabaseAddress(String url, String schema) {
    Mapping.checkIdentifier("schema", schema);
    this.schema = schema;
    Matcher parts = FORMAT.matcher(url);
    jdbcUrl = parts.matches() ? "jdbc:postgresql://" + parts.group("rest") : "";
    if (!new Driver().acceptsURL(jdbcUrl)) {
      throw Arguments.createMalformed(
          "the database's URL must have the form postgresql://[USER[:PASSWORD]@]HOST[:PORT]/DATABASE");
    }
    if (parts.group("user") != null) {
      properties.setProperty("user", decodePart(parts.group("user")));
    }
    String password =
        parts.group("password") != null
            ? decodePart(parts.group("password"))
            : System.getenv("PGPASSWORD");
    if (password != null) {
      properties.setProperty("password", password);
    }
    properties.setProperty("ApplicationName", "nomadtree mirror");
    properties.setProperty("tcpKeepAlive", "true");
    properties.setProperty("loginTimeout", Integer.toString(LOGIN_TIMEOUT_SECONDS));
  }

  private static String decodePart(String text) {
    try {
      return URLDecoder.decode(text.replace("+", "%2B"), StandardCharsets.UTF_8);
    } catch (IllegalArgumentException _) {
      throw Arguments.createMalformed("write a % in the database's user or password as %25");
    }
  }

  String getSchema() {
    return schema;
  }

  public Connection openConnection() throws SQLException {
    return Objects.requireNonNull(new Driver().connect(jdbcUrl, properties));
  }
}
