package io.nomadtree.server.network;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.InstantSource;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CertificateMonitorTest {
  private CertificateAuthority authority;
  private TlsFiles files;

  @BeforeEach
  void writeFiles(@TempDir Path directory) throws IOException {
    files =
        new TlsFiles(Path.of("node.pem"), Path.of("node.key"), Path.of("ca.pem"))
            .resolvePaths(directory);
    authority = new CertificateAuthority();
    authority.writeNodeFiles(1, "127.0.0.1", files);
  }

  @Test
  void refusesAnExpiredCertificate() throws IOException {
    Instant expiryTime = CertificateExpiry.read(files).time();

    assertThatThrownBy(
            () -> new CertificateMonitor(files, InstantSource.fixed(expiryTime.plusSeconds(1))))
        .isInstanceOf(IOException.class)
        .hasMessageContaining("expired at " + expiryTime);
  }

  @Test
  void loadsChangedFilesOnceTheKeyMatchesTheCertificate() throws IOException {
    AtomicInteger loadCount = new AtomicInteger();
    CertificateMonitor.Loader loader =
        changed -> {
          var _ = changed.createAcceptorContext();
          loadCount.incrementAndGet();
        };
    try (CertificateMonitor monitor = new CertificateMonitor(files, InstantSource.system())) {
      monitor.checkFiles(loader);
      byte[] oldKey = Files.readAllBytes(files.keyFile());
      authority.writeNodeFiles(1, "127.0.0.1", files);
      byte[] newKey = Files.readAllBytes(files.keyFile());
      Files.write(files.keyFile(), oldKey);
      monitor.checkFiles(loader);
      assertThat(loadCount).hasValue(0);

      Files.write(files.keyFile(), newKey);
      monitor.checkFiles(loader);
      monitor.checkFiles(loader);
      assertThat(loadCount).hasValue(1);
    }
  }
}
