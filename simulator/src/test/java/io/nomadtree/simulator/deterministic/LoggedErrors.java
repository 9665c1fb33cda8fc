package io.nomadtree.simulator.deterministic;

import static org.assertj.core.api.Assertions.assertThat;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.core.read.ListAppender;

/** A pool task or the tree reports an invariant violation as a logged error, and then recovers. */
final class LoggedErrors {
  private LoggedErrors() {}

  static void assertNoneDuring(Runnable action) {
    ListAppender<ILoggingEvent> errors = new ListAppender<>();
    errors.start();
    for (Logger logger : SeedRunner.listInvariantLoggers()) {
      logger.setLevel(Level.ERROR);
      logger.addAppender(errors);
    }
    try {
      action.run();
    } finally {
      SeedRunner.listInvariantLoggers().forEach(logger -> logger.detachAppender(errors));
    }
    assertThat(errors.list).isEmpty();
  }
}
