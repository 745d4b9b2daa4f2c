package dev.tallymark.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.net.http.HttpClient;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.CertificateFactory;
import java.time.Duration;
import java.util.Optional;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;

/** Whose certificates a client accepts. Clients that are given the same one share connections. */
public final class Trust {
  /** The JVM's usual authorities. It also serves for a fleet without TLS. */
  public static final Trust SYSTEM = new Trust(HttpClient.newBuilder());

  private final HttpClient http;

  private Trust(HttpClient.Builder builder) {
    http =
        builder.version(HttpClient.Version.HTTP_1_1).connectTimeout(Duration.ofSeconds(3)).build();
  }

  /** One fleet's alone: {@code authority} in {@code cluster.json}, or its {@code authority.pem}. */
  public static Trust authority(String pem) {
    try {
      KeyStore store = KeyStore.getInstance(KeyStore.getDefaultType());
      store.load(null, null);
      store.setCertificateEntry(
          "fleet",
          CertificateFactory.getInstance("X.509")
              .generateCertificate(new ByteArrayInputStream(pem.getBytes(UTF_8))));
      var managers = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
      managers.init(store);
      SSLContext context = SSLContext.getInstance("TLS");
      context.init(null, managers.getTrustManagers(), null);
      return new Trust(HttpClient.newBuilder().sslContext(context));
    } catch (GeneralSecurityException | IOException e) {
      throw new IllegalArgumentException("that is not a certificate in PEM form", e);
    }
  }

  public static Trust of(Optional<String> authority) {
    return authority.map(Trust::authority).orElse(SYSTEM);
  }

  public HttpClient http() {
    return http;
  }
}
