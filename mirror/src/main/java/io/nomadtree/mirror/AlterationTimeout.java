package io.nomadtree.mirror;

import java.sql.SQLException;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * The lock timeout of one alteration. New readers queue behind an attempt, so it is short while
 * waiting for one long query is enough. It doubles each time that all queries which blocked an
 * attempt have ended and others block it, and so comes to outlast queries that always overlap.
 */
final class AlterationTimeout {
  private final Database database;
  private final List<String> qualifiedTables;
  private Duration duration = Duration.ofMillis(200);
  private Set<String> blockingTransactions = Set.of();

  AlterationTimeout(Database database, List<String> qualifiedTables) {
    this.database = database;
    this.qualifiedTables = qualifiedTables;
  }

  Duration getDuration() {
    return duration;
  }

  void recordFailure() throws SQLException {
    Set<String> holders = listLockHolders();
    if (!holders.isEmpty() && Collections.disjoint(holders, blockingTransactions)) {
      duration = blockingTransactions.isEmpty() ? duration : duration.multipliedBy(2);
      blockingTransactions = holders;
    }
  }

  private Set<String> listLockHolders() throws SQLException {
    String query =
        """
        SELECT virtualtransaction FROM pg_locks
        WHERE granted AND pid IS DISTINCT FROM pg_backend_pid()
          AND database = (SELECT oid FROM pg_database WHERE datname = current_database())
          AND relation IN (SELECT to_regclass(name) FROM unnest(?) name)
        """;
    return database.queryRows(query, List.of(qualifiedTables)).stream()
        .map(cells -> Objects.requireNonNull(cells[0]))
        .collect(Collectors.toSet());
  }
}
