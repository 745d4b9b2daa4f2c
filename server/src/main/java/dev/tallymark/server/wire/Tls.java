package dev.tallymark.server.wire;

import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.ClientAuth;
import io.vertx.core.net.NetClientOptions;
import io.vertx.core.net.NetServerOptions;
import io.vertx.core.net.NetSocket;
import io.vertx.core.net.PemKeyCertOptions;
import io.vertx.core.net.PemTrustOptions;
import io.vertx.core.net.TCPSSLOptions;
import java.security.cert.X509Certificate;
import java.util.Set;
import javax.net.ssl.SSLPeerUnverifiedException;

/**
 * A process's certificate, whose common name is the process's, and the authority that signs all of
 * its fleet's.
 *
 * @param own the private key and the certificate, as PEM
 */
public record Tls(String authority, String own) {
  /** For clients, who show a token and no certificate. */
  public void secure(TCPSSLOptions options) {
    Buffer pem = Buffer.buffer(own);
    options
        .setSsl(true)
        .setKeyCertOptions(new PemKeyCertOptions().setKeyValue(pem).setCertValue(pem));
  }

  void secureForPeers(NetServerOptions options) {
    mutually(options.setClientAuth(ClientAuth.REQUIRED));
  }

  /** The host's name is not checked, since the node's is: several nodes may share a host. */
  void secureForPeers(NetClientOptions options) {
    mutually(options.setHostnameVerificationAlgorithm(""));
  }

  /** Whether the other end has shown the certificate of the process with this name. */
  static boolean certifies(NetSocket socket, String name) {
    try {
      return socket.peerCertificates().getFirst() instanceof X509Certificate certificate
          && certificate.getSubjectX500Principal().getName().equals("CN=" + name);
    } catch (SSLPeerUnverifiedException _) {
      return false;
    }
  }

  private void mutually(TCPSSLOptions options) {
    secure(options);
    options
        .setTrustOptions(new PemTrustOptions().addCertValue(Buffer.buffer(authority)))
        .setEnabledSecureTransportProtocols(Set.of("TLSv1.3"));
  }

  @Override
  public String toString() {
    return "a key and its certificate";
  }
}
