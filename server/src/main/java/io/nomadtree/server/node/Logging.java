package io.nomadtree.server.node;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.LoggerContext;
import ch.qos.logback.classic.PatternLayout;
import ch.qos.logback.classic.spi.Configurator;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.core.ConsoleAppender;
import ch.qos.logback.core.Layout;
import ch.qos.logback.core.OutputStreamAppender;
import ch.qos.logback.core.encoder.LayoutWrappingEncoder;
import ch.qos.logback.core.filter.Filter;
import ch.qos.logback.core.rolling.FixedWindowRollingPolicy;
import ch.qos.logback.core.rolling.RollingFileAppender;
import ch.qos.logback.core.rolling.SizeBasedTriggeringPolicy;
import ch.qos.logback.core.spi.ContextAwareBase;
import ch.qos.logback.core.spi.FilterReply;
import ch.qos.logback.core.util.FileSize;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.Objects;
import org.slf4j.LoggerFactory;

/**
 * Logback's configuration, in code because parsing XML slows every command's start. A command's
 * warnings go to standard error as text, and a node logs JSON lines. The system property {@code
 * nomadtree.logLevel} sets the level.
 */
public final class Logging extends ContextAwareBase implements Configurator {
  private static final String PATTERN =
      "%d{yyyy-MM-dd'T'HH:mm:ss.SSSX,UTC} %-5level [%thread] %logger{0}: %msg%n";
  private static final FileSize MAX_FILE_SIZE = FileSize.valueOf("64MB");
  private static final int ROTATED_FILE_COUNT = 4;
  private static final ThreadLocal<Boolean> IS_MUTED = new InheritableThreadLocal<>();

  @Override
  public ExecutionStatus configure(LoggerContext context) {
    PatternLayout layout = new PatternLayout();
    layout.setPattern(PATTERN);
    installAppender(context, createConsoleAppender(), layout, Level.WARN);
    // MicroRaft logs each election and each message to an absent peer, for every group.
    context.getLogger("io.microraft").setLevel(Level.ERROR);
    return ExecutionStatus.DO_NOT_INVOKE_NEXT_IF_ANY;
  }

  /** Sends the log of a node, from level INFO, to standard error. */
  static void logToStandardError(int nodeId) {
    installAppender(
        (LoggerContext) LoggerFactory.getILoggerFactory(),
        createConsoleAppender(),
        new JsonLogLayout(nodeId),
        Level.INFO);
  }

  /** Sends the log of a node, from level INFO, to {@code logFile}, with rotation. */
  static void logToFile(int nodeId, Path logFile) throws IOException {
    LoggerContext context = (LoggerContext) LoggerFactory.getILoggerFactory();
    RollingFileAppender<ILoggingEvent> appender = new RollingFileAppender<>();
    appender.setFile(logFile.toString());

    FixedWindowRollingPolicy rolling = new FixedWindowRollingPolicy();
    rolling.setContext(context);
    rolling.setParent(appender);
    rolling.setFileNamePattern(logFile.toString().replaceAll("[%()]", "\\\\$0") + ".%i");
    rolling.setMaxIndex(ROTATED_FILE_COUNT);
    rolling.start();
    appender.setRollingPolicy(rolling);

    SizeBasedTriggeringPolicy<ILoggingEvent> trigger = new SizeBasedTriggeringPolicy<>();
    trigger.setContext(context);
    trigger.setMaxFileSize(MAX_FILE_SIZE);
    trigger.start();
    appender.setTriggeringPolicy(trigger);

    installAppender(context, appender, new JsonLogLayout(nodeId), Level.INFO);
    if (!appender.isStarted()) {
      throw new IOException("cannot write logFile " + logFile);
    }
  }

  /** While muted, the current thread logs nothing, and the threads that it starts never do. */
  static void setThreadMuted(boolean isMuted) {
    IS_MUTED.set(isMuted);
  }

  private static ConsoleAppender<ILoggingEvent> createConsoleAppender() {
    ConsoleAppender<ILoggingEvent> appender = new ConsoleAppender<>();
    appender.setTarget("System.err");
    return appender;
  }

  private static void installAppender(
      LoggerContext context,
      OutputStreamAppender<ILoggingEvent> appender,
      Layout<ILoggingEvent> layout,
      Level defaultLevel) {
    layout.setContext(context);
    layout.start();
    LayoutWrappingEncoder<ILoggingEvent> encoder = new LayoutWrappingEncoder<>();
    encoder.setContext(context);
    encoder.setCharset(StandardCharsets.UTF_8);
    encoder.setLayout(layout);
    encoder.start();
    appender.setContext(context);
    appender.setEncoder(encoder);
    appender.addFilter(
        new Filter<>() {
          @Override
          public FilterReply decide(ILoggingEvent event) {
            return Objects.equals(IS_MUTED.get(), true) ? FilterReply.DENY : FilterReply.NEUTRAL;
          }
        });
    appender.start();

    Logger root = context.getLogger(Logger.ROOT_LOGGER_NAME);
    root.detachAndStopAllAppenders();
    root.addAppender(appender);
    root.setLevel(Level.toLevel(System.getProperty("nomadtree.logLevel"), defaultLevel));
  }
}
