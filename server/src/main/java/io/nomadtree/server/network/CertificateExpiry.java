package io.nomadtree.server.network;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** When a node's certificate stops being valid, and the subject of the one that expires then. */
public record CertificateExpiry(Instant time, String subject) {
  private static final Comparator<CertificateExpiry> BY_TIME =
      Comparator.comparing(CertificateExpiry::time);

  /** Considers the node's certificate and its issuers, but no other authority in the files. */
  public static CertificateExpiry read(TlsFiles files) throws IOException {
    List<X509Certificate> certificates = new ArrayList<>(readCertificates(files.certificateFile()));
    X509Certificate own = certificates.getFirst();
    certificates.addAll(readCertificates(files.caFile()));
    return findExpiry(own, certificates);
  }

  /** A renewed authority can be listed beside its old certificate, so the best issuer counts. */
  private static CertificateExpiry findExpiry(
      X509Certificate certificate, List<X509Certificate> candidates) {
    CertificateExpiry own =
        new CertificateExpiry(
            certificate.getNotAfter().toInstant(), certificate.getSubjectX500Principal().getName());
    List<X509Certificate> others =
        candidates.stream()
            .filter(other -> !other.getPublicKey().equals(certificate.getPublicKey()))
            .toList();
    return others.stream()
        .filter(other -> isSignedBy(certificate, other))
        .map(issuer -> findExpiry(issuer, others))
        .max(BY_TIME)
        .filter(inherited -> inherited.time.isBefore(own.time))
        .orElse(own);
  }

  private static boolean isSignedBy(X509Certificate certificate, X509Certificate issuer) {
    try {
      certificate.verify(issuer.getPublicKey());
      return true;
    } catch (GeneralSecurityException _) {
      return false;
    }
  }

  private static List<X509Certificate> readCertificates(Path file) throws IOException {
    try (InputStream input = Files.newInputStream(file)) {
      var certificates = CertificateFactory.getInstance("X.509").generateCertificates(input);
      if (certificates.isEmpty()) {
        throw new IOException(file + " has no certificate");
      }
      return certificates.stream().map(X509Certificate.class::cast).toList();
    } catch (CertificateException e) {
      throw new IOException(file + " is not a PEM certificate: " + e.getMessage(), e);
    }
  }
}
