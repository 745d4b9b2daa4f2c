package dev.tallymark.server.wire;

import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.ClientAuth;
import io.vertx.core.net.NetClientOptions;
import io.vertx.core.net.NetServerOptions;
import io.vertx.core.net.NetSocket;
import io.vertx.core.net.OpenSSLEngineOptions;
import io.vertx.core.net.PemKeyCertOptions;
import io.vertx.core.net.TCPSSLOptions;
import io.vertx.core.net.TrustOptions;
import java.io.ByteArrayInputStream;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.Signature;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.security.spec.PKCS8EncodedKeySpec;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.Base64;
import java.util.OptionalLong;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import javax.net.ssl.SSLPeerUnverifiedException;
import javax.net.ssl.X509TrustManager;

/**
 * A process's certificate, whose common name is the process's, and the authority that signs all of
 * its fleet's.
 *
 * @param own the private key and the certificate, as PEM
 */
public record Tls(String authority, String own) {
  /** A certificate is valid from so long before it is issued, in case a clock is wrong. */
  public static final Duration BACKDATED = Duration.ofDays(365);

  /** For clients, who show a token and no certificate. */
  public void secure(TCPSSLOptions options) {
    Buffer pem = Buffer.buffer(own);
    // The JDK's AES-GCM takes 35 ns a byte without the optimizing compiler, which depots lack.
    options
        .setSsl(true)
        .setSslEngineOptions(new OpenSSLEngineOptions())
        .setKeyCertOptions(new PemKeyCertOptions().setKeyValue(pem).setCertValue(pem));
  }

  void secureForPeers(NetServerOptions options) {
    mutually(options.setClientAuth(ClientAuth.REQUIRED));
  }

  /** The host's name is not checked, since the node's is: several nodes may share a host. */
  void secureForPeers(NetClientOptions options) {
    mutually(options.setHostnameVerificationAlgorithm(""));
  }

  /** When the other end's certificate was issued, if it is that of the process with this name. */
  static OptionalLong issuedTo(String name, NetSocket socket) {
    try {
      return socket.peerCertificates().getFirst() instanceof X509Certificate certificate
              && isOf(name, certificate)
          ? OptionalLong.of(issuedAt(certificate))
          : OptionalLong.empty();
    } catch (SSLPeerUnverifiedException _) {
      return OptionalLong.empty();
    }
  }

  /**
   * Throws unless this is a key with a valid certificate for it, of this name and this authority.
   */
  public void check(String name, Instant now) throws GeneralSecurityException {
    X509Certificate certificate = certificateIn(own);
    certificate.verify(certificateIn(authority).getPublicKey());
    // One that has yet to begin shows only that this machine's clock has gone back.
    if (now.isAfter(certificate.getNotAfter().toInstant())) {
      throw new CertificateException("it ended at " + certificate.getNotAfter().toInstant());
    }
    var signature = Signature.getInstance("SHA256withECDSA");
    signature.initSign(
        KeyFactory.getInstance("EC")
            .generatePrivate(new PKCS8EncodedKeySpec(block("PRIVATE KEY", own))));
    byte[] signed = signature.sign();
    signature.initVerify(certificate);
    if (!isOf(name, certificate) || !signature.verify(signed)) {
      throw new CertificateException("it is another node's, or is not for its key");
    }
  }

  /** In milliseconds since 1970. */
  public long issuedAt() throws CertificateException {
    return issuedAt(certificateIn(own));
  }

  private static long issuedAt(X509Certificate certificate) {
    return certificate.getNotBefore().toInstant().plus(BACKDATED).toEpochMilli();
  }

  private static boolean isOf(String name, X509Certificate certificate) {
    return certificate.getSubjectX500Principal().getName().equals("CN=" + name);
  }

  private static X509Certificate certificateIn(String pem) throws CertificateException {
    return (X509Certificate)
        CertificateFactory.getInstance("X.509")
            .generateCertificate(new ByteArrayInputStream(block("CERTIFICATE", pem)));
  }

  private static byte[] block(String kind, String pem) throws CertificateException {
    Matcher found = Pattern.compile("-BEGIN " + kind + "-+([^-]+)-+END " + kind).matcher(pem);
    try {
      if (found.find()) {
        return Base64.getMimeDecoder().decode(found.group(1));
      }
    } catch (IllegalArgumentException _) {
      // It is as good as missing.
    }
    throw new CertificateException("it has no whole " + kind);
  }

  /** Judges the certificates of other nodes, by a clock that may be wrong. */
  public X509TrustManager peerCheck(InstantSource clock) {
    try {
      return new PeerCheck(certificateIn(authority), Instant.ofEpochMilli(issuedAt()), clock);
    } catch (CertificateException e) {
      throw new IllegalArgumentException("a certificate cannot be read: " + e.getMessage(), e);
    }
  }

  private void mutually(TCPSSLOptions options) {
    secure(options);
    options
        .setTrustOptions(TrustOptions.wrap(peerCheck(InstantSource.system())))
        .setEnabledSecureTransportProtocols(Set.of("TLSv1.3"));
  }

  @Override
  public String toString() {
    return "a key and its certificate";
  }
}
