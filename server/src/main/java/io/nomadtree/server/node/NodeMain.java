package io.nomadtree.server.node;

import io.nomadtree.server.runtime.Failures;
import io.nomadtree.server.runtime.NativeLibraries;
import io.nomadtree.server.runtime.SystemEnvironment;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Path;
import java.util.Locale;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs one node as the whole work of a process, until SIGTERM or SIGINT stops it gracefully. */
public final class NodeMain {
  /** If true, the node also stops when its standard input ends, as it does with its parent. */
  public static final String EXIT_ON_END_OF_INPUT_PROPERTY = "nomadtree.exitOnEndOfInput";

  /** The time limit of the warm-up in seconds. 0 turns it off. */
  public static final String WARM_UP_SECONDS_PROPERTY = "nomadtree.warmUpSeconds";

  public static final int DEFAULT_WARM_UP_SECONDS = 180;

  private static final Logger LOGGER = LoggerFactory.getLogger(NodeMain.class);

  private NodeMain() {}

  /** The entry point for the nodes of a local cluster. Its argument is the configuration file. */
  public static void main(String[] arguments) throws InterruptedException {
    // Some locales have other digits, which would reach files and the options of RocksDB.
    Locale.setDefault(Locale.ROOT);
    try {
      // A local cluster never starts a removed node.
      runNode(Path.of(arguments[0]), /* foundsCluster= */ true);
      System.exit(0);
    } catch (IOException | RuntimeException e) {
      System.err.println("nomadtree: " + Failures.describe(e));
      System.exit(1);
    }
  }

  /** Starts the node and blocks. The node stops in a shutdown hook. */
  public static void runNode(Path configurationFile) throws IOException, InterruptedException {
    runNode(configurationFile, /* foundsCluster= */ false);
  }

  private static void runNode(Path configurationFile, boolean foundsCluster)
      throws IOException, InterruptedException {
    NodeConfiguration configuration = NodeConfiguration.read(configurationFile);
    Path logFile = configuration.logFile();
    if (logFile == null) {
      Logging.logToStandardError(configuration.nodeId());
    } else {
      Logging.logToFile(configuration.nodeId(), logFile);
    }
    Thread.setDefaultUncaughtExceptionHandler(NodeMain::handleUncaughtException);
    int warmUpSeconds = Integer.getInteger(WARM_UP_SECONDS_PROPERTY, DEFAULT_WARM_UP_SECONDS);
    SystemEnvironment environment = new SystemEnvironment();
    environment.setWarmingUp(warmUpSeconds > 0);
    // The replicas vote long before the node listens, and from then on need a clean stop.
    CompletableFuture<Node> started = new CompletableFuture<>();
    Runtime.getRuntime()
        .addShutdownHook(new Thread(() -> stopNode(started, environment), "shutdown"));
    try {
      NativeLibraries.loadZstd();
      started.complete(
          Node.start(
              configuration,
              environment,
              () -> new NodeMarker(configurationFile, configuration),
              foundsCluster,
              starting -> {
                if (warmUpSeconds > 0) {
                  new WarmUpRunner(starting, configuration, environment, warmUpSeconds).start();
                }
              }));
    } catch (IOException | RuntimeException e) {
      if (logFile != null) {
        LOGGER.error("Cannot start", e);
      }
      throw e;
    } finally {
      started.cancel(/* mayInterruptIfRunning= */ false);
    }
    String greeting = "Node " + configuration.nodeId() + " listens on " + configuration.formatUrl();
    LOGGER.info("{}, pid {}", greeting, ProcessHandle.current().pid());
    System.out.println(greeting);
    if (Boolean.getBoolean(EXIT_ON_END_OF_INPUT_PROPERTY)) {
      System.in.transferTo(OutputStream.nullOutputStream());
    } else {
      Thread.currentThread().join();
    }
  }

  private static void handleUncaughtException(Thread thread, Throwable failure) {
    if (failure instanceof LinkageError) {
      SystemEnvironment.haltProcess(failure);
    }
    LOGGER.error("Thread {} failed", thread.getName(), failure);
  }

  /** Waits for the end of the start. A start that has failed has closed the node itself. */
  private static void stopNode(CompletableFuture<Node> started, SystemEnvironment environment) {
    if (!started.isDone()) {
      // The start then no longer waits for the warm-up.
      environment.setWarmingUp(false);
    }
    Node node;
    try {
      node = started.join();
    } catch (CancellationException _) {
      return;
    }
    LOGGER.info("Stopping");
    node.close();
    LOGGER.info("Stopped");
  }
}
