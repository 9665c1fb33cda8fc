package io.nomadtree.server.network;

import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.OpenSsl;
import io.netty.handler.ssl.OpenSslContextOption;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import io.nomadtree.server.runtime.Failures;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyException;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.Signature;
import java.security.SignatureException;
import java.security.cert.CertificateFactory;
import java.time.Duration;
import org.bouncycastle.asn1.pkcs.PrivateKeyInfo;
import org.bouncycastle.asn1.x9.X9ObjectIdentifiers;
import org.bouncycastle.openssl.PEMKeyPair;
import org.bouncycastle.openssl.PEMParser;
import org.bouncycastle.openssl.jcajce.JcaPEMKeyConverter;

/**
 * The PEM files of one node. It presents the same certificate to devices and to peers.
 *
 * @param certificateFile the node's certificate chain
 * @param keyFile its private key in PKCS #8, not encrypted
 * @param caFile the authorities that sign the certificates of peers
 */
public record TlsFiles(Path certificateFile, Path keyFile, Path caFile) {
  private static final String PEER_PROTOCOL = "TLSv1.3";

  /** BoringSSL replaces its ticket key after two days, and accepts the old one for two more. */
  private static final Duration SESSION_TIMEOUT = Duration.ofDays(2);

  public TlsFiles {
    if (certificateFile == null || keyFile == null || caFile == null) {
      throw new IllegalArgumentException("tls needs certificateFile, keyFile and caFile");
    }
  }

  /** Returns the files with their relative paths resolved against {@code directory}. */
  public TlsFiles resolvePaths(Path directory) {
    return new TlsFiles(
        directory.resolve(certificateFile), directory.resolve(keyFile), directory.resolve(caFile));
  }

  /**
   * Returns the context for the connections of devices. Their handlers free the engines, so those
   * need no finalizer.
   */
  public SslContext createApiContext() throws IOException {
    try {
      return SslContextBuilder.forServer(certificateFile.toFile(), keyFile.toFile())
          // BoringSSL's handshake takes a quarter of the CPU of the JDK's.
          .sslProvider(OpenSsl.isAvailable() ? SslProvider.OPENSSL_REFCNT : SslProvider.JDK)
          .option(OpenSslContextOption.USE_TASKS, false)
          .protocols("TLSv1.3", "TLSv1.2")
          .sessionTimeout(SESSION_TIMEOUT.toSeconds())
          .build();
    } catch (IllegalArgumentException e) {
      throw new IOException("cannot load the TLS files: " + Failures.describe(e), e);
    }
  }

  /** Returns the context for accepted peer connections, which requires a client certificate. */
  SslContext createAcceptorContext() throws IOException {
    try {
      SslContext context =
          SslContextBuilder.forServer(certificateFile.toFile(), keyFile.toFile())
              .trustManager(caFile.toFile())
              .clientAuth(ClientAuth.REQUIRE)
              .protocols(PEER_PROTOCOL)
              .build();
      checkKeyMatchesCertificate();
      return context;
    } catch (IllegalArgumentException | GeneralSecurityException e) {
      throw new IOException("cannot load the TLS files: " + Failures.describe(e), e);
    }
  }

  /** Returns the context for outgoing peer connections, which verifies the peer's host name. */
  SslContext createConnectorContext() throws IOException {
    return SslContextBuilder.forClient()
        .keyManager(certificateFile.toFile(), keyFile.toFile())
        .trustManager(caFile.toFile())
        .endpointIdentificationAlgorithm("HTTPS")
        .protocols(PEER_PROTOCOL)
        .build();
  }

  /** TLS libraries accept any key, and then fail every handshake. */
  private void checkKeyMatchesCertificate() throws IOException, GeneralSecurityException {
    PublicKey publicKey;
    try (InputStream certificates = Files.newInputStream(certificateFile)) {
      publicKey =
          CertificateFactory.getInstance("X.509").generateCertificate(certificates).getPublicKey();
    }
    PrivateKey privateKey = readPrivateKey();
    if (!privateKey.getAlgorithm().equals(publicKey.getAlgorithm())
        || !isKeyPair(privateKey, publicKey)) {
      throw new KeyException(
          "keyFile " + keyFile + " is not the key of the first certificate in " + certificateFile);
    }
  }

  private PrivateKey readPrivateKey() throws IOException, KeyException {
    JcaPEMKeyConverter converter =
        new JcaPEMKeyConverter().setAlgorithmMapping(X9ObjectIdentifiers.id_ecPublicKey, "EC");
    try (PEMParser parser =
        new PEMParser(Files.newBufferedReader(keyFile, StandardCharsets.ISO_8859_1))) {
      for (Object entry = parser.readObject(); entry != null; entry = parser.readObject()) {
        if (entry instanceof PrivateKeyInfo key) {
          return converter.getPrivateKey(key);
        }
        if (entry instanceof PEMKeyPair pair) {
          return converter.getPrivateKey(pair.getPrivateKeyInfo());
        }
      }
    }
    throw new KeyException("keyFile " + keyFile + " has no private key that is not encrypted");
  }

  private static boolean isKeyPair(PrivateKey privateKey, PublicKey publicKey)
      throws GeneralSecurityException {
    Signature signature =
        Signature.getInstance(
            switch (publicKey.getAlgorithm()) {
              case "EC" -> "SHA256withECDSA";
              case "RSA" -> "SHA256withRSA";
              default -> publicKey.getAlgorithm();
            });
    signature.initSign(privateKey);
    signature.update(publicKey.getEncoded());
    byte[] signed = signature.sign();
    signature.initVerify(publicKey);
    signature.update(publicKey.getEncoded());
    try {
      return signature.verify(signed);
    } catch (SignatureException _) {
      // The keys differ in size.
      return false;
    }
  }
}
