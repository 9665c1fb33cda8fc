package io.nomadtree.mirror;

import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Aborts a connection whose call gets no answer. A statement can run or wait for a lock for any
 * time, so only a second connection tells it from a lost one. For one calling thread.
 */
final class ConnectionWatchdog implements AutoCloseable {
  private static final int PROBE_TIMEOUT_MILLIS = 30_000;
  private static final String CONNECTION_FAILURE_CLASS = "08";

  interface Call<T> {
    T run() throws SQLException;
  }

  private final DatabaseAddress address;
  private final Connection connection;

  /** Identifies the statements. Behind a pooler, a connection has no server process of its own. */
  private final String tag = "/* nomadtree mirror " + UUID.randomUUID() + " */";

  /** Counts the starts and the ends of calls, so it is odd during one. */
  private final AtomicLong transitionCount = new AtomicLong();

  private final Thread thread;

  /** A call is checked after one to two times {@code interval}, and then at that interval. */
  ConnectionWatchdog(DatabaseAddress address, Connection connection, Duration interval) {
    this.address = address;
    this.connection = connection;
    thread = Thread.startVirtualThread(() -> watchCalls(interval));
  }

  /** Returns the text to send. {@code statements} has a semicolon only between two statements. */
  String addTags(String statements) {
    return tag + statements.replace(";", ";" + tag);
  }

  <T> T runCall(Call<T> call) throws SQLException {
    transitionCount.incrementAndGet();
    try {
      return call.run();
    } finally {
      transitionCount.incrementAndGet();
    }
  }

  void runStatements(Database.Statements statements) throws SQLException {
    runCall(
        () -> {
          statements.execute();
          return true;
        });
  }

  private void watchCalls(Duration interval) {
    try {
      while (true) {
        long count = transitionCount.get();
        Thread.sleep(interval);
        if (count % 2 == 1 && count == transitionCount.get()) {
          checkCall();
        }
      }
    } catch (InterruptedException _) {
      // It has been closed.
    }
  }

  /** Aborts the running call unless PostgreSQL works on it. */
  void checkCall() {
    long count = transitionCount.get();
    String backends = "FROM pg_stat_activity WHERE starts_with(query, '%s')".formatted(tag);
    try (Connection probe = address.openConnection();
        Statement statement = probe.createStatement()) {
      probe.setNetworkTimeout(Runnable::run, PROBE_TIMEOUT_MILLIS);
      try (ResultSet working =
          statement.executeQuery(
              "SELECT 1 %s AND state = 'active' AND wait_event IS DISTINCT FROM 'ClientRead'"
                  .formatted(backends))) {
        if (working.next() || !abortCall(count)) {
          return;
        }
      }
      // Its transaction would keep the lock that the next connection needs.
      statement.execute(
          "SELECT pg_terminate_backend(pid) %s AND xact_start IS NOT NULL".formatted(backends));
    } catch (SQLException e) {
      // A server that refuses the probe, as at its limit of connections, can still be working.
      if (String.valueOf(e.getSQLState()).startsWith(CONNECTION_FAILURE_CLASS)) {
        abortCall(count);
      }
    }
  }

  /** Returns false if the call has ended meanwhile. */
  private boolean abortCall(long count) {
    if (count != transitionCount.get()) {
      return false;
    }
    try {
      connection.abort(Runnable::run);
    } catch (SQLException e) {
      throw new IllegalStateException("the driver has refused to abort the connection", e);
    }
    return true;
  }

  @Override
  public void close() {
    thread.interrupt();
  }
}
