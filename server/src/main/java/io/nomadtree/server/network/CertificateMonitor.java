package io.nomadtree.server.network;

import com.google.protobuf.ByteString;
import io.nomadtree.server.runtime.Failures;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Loads a node's TLS files again when they change, and warns before its certificate expires. */
public final class CertificateMonitor implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(CertificateMonitor.class);
  private static final int CHECK_INTERVAL_SECONDS = 10;
  private static final Duration WARNING_PERIOD = Duration.ofDays(14);
  private static final Duration WARNING_INTERVAL = Duration.ofHours(1);

  /** Has new connections use the files, or throws if they are invalid. */
  public interface Loader {
    void loadFiles(TlsFiles files) throws IOException;
  }

  private final TlsFiles files;
  private final InstantSource clock;
  private final ScheduledExecutorService executor =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().daemon().name("certificates").factory());
  private List<ByteString> loadedContents;
  private volatile CertificateExpiry expiry;
  private String lastWarning = "";
  private Instant nextWarningTime = Instant.MIN;

  /** Throws if the certificate has expired. Create it before the files are first loaded. */
  public CertificateMonitor(TlsFiles files, InstantSource clock) throws IOException {
    this.files = files;
    this.clock = clock;
    loadedContents = readContents();
    expiry = readFutureExpiry();
  }

  public void start(Loader loader) {
    var _ =
        executor.scheduleWithFixedDelay(
            () -> checkFiles(loader), 0, CHECK_INTERVAL_SECONDS, TimeUnit.SECONDS);
  }

  /** Returns when the certificate in use expires. */
  public Instant getExpiryTime() {
    return expiry.time();
  }

  @Override
  public void close() {
    executor.close();
  }

  void checkFiles(Loader loader) {
    List<String> problems = new ArrayList<>();
    try {
      reloadChangedFiles(loader);
    } catch (IOException | RuntimeException e) {
      problems.add("The previous TLS files stay in use: " + Failures.describe(e));
    }
    Instant now = clock.instant();
    if (now.plus(WARNING_PERIOD).isAfter(expiry.time())) {
      problems.add("The " + describeExpiry(expiry));
    }
    String warning = String.join(". ", problems);
    if (!warning.isEmpty() && (!warning.equals(lastWarning) || now.isAfter(nextWarningTime))) {
      LOGGER.warn("{}", warning);
      nextWarningTime = now.plus(WARNING_INTERVAL);
    }
    lastWarning = warning;
  }

  private void reloadChangedFiles(Loader loader) throws IOException {
    List<ByteString> contents = readContents();
    if (!contents.equals(loadedContents)) {
      CertificateExpiry renewed = readFutureExpiry();
      loader.loadFiles(files);
      loadedContents = contents;
      expiry = renewed;
      LOGGER.info("Loaded the changed TLS files, which are valid until {}", renewed.time());
    }
  }

  private CertificateExpiry readFutureExpiry() throws IOException {
    CertificateExpiry result = CertificateExpiry.read(files);
    if (clock.instant().isAfter(result.time())) {
      throw new IOException(describeExpiry(result));
    }
    return result;
  }

  private String describeExpiry(CertificateExpiry described) {
    return "certificate \"%s\" %s at %s; renew it in %s or %s"
        .formatted(
            described.subject(),
            clock.instant().isAfter(described.time()) ? "expired" : "expires",
            described.time(),
            files.certificateFile(),
            files.caFile());
  }

  private List<ByteString> readContents() throws IOException {
    List<ByteString> contents = new ArrayList<>();
    for (Path file : List.of(files.certificateFile(), files.keyFile(), files.caFile())) {
      contents.add(ByteString.copyFrom(Files.readAllBytes(file)));
    }
    return contents;
  }
}
