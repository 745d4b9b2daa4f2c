package dev.tallymark.server.wire;

import java.security.GeneralSecurityException;
import java.security.cert.CertificateException;
import java.security.cert.PKIXBuilderParameters;
import java.security.cert.TrustAnchor;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.time.InstantSource;
import java.util.Collections;
import java.util.Date;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import javax.net.ssl.CertPathTrustManagerParameters;
import javax.net.ssl.TrustManagerFactory;
import javax.net.ssl.X509TrustManager;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The JDK's check of another node's certificate, at a time that a clock which has gone back cannot
 * spoil. A clock that is before the issue of this node's own certificate is not believed.
 */
final class PeerCheck implements X509TrustManager {
  private static final Logger LOG = LoggerFactory.getLogger(PeerCheck.class);

  private final X509Certificate authority;
  private final Instant ownIssuedAt;
  private final InstantSource clock;
  private final AtomicBoolean hasWarned = new AtomicBoolean();

  PeerCheck(X509Certificate authority, Instant ownIssuedAt, InstantSource clock) {
    this.authority = authority;
    this.ownIssuedAt = ownIssuedAt;
    this.clock = clock;
  }

  @Override
  public void checkClientTrusted(X509Certificate[] chain, String kind) throws CertificateException {
    checkFor(chain[0]).checkClientTrusted(chain, kind);
  }

  @Override
  public void checkServerTrusted(X509Certificate[] chain, String kind) throws CertificateException {
    checkFor(chain[0]).checkServerTrusted(chain, kind);
  }

  @Override
  public X509Certificate[] getAcceptedIssuers() {
    return new X509Certificate[] {authority};
  }

  @SuppressWarnings("JavaUtilDate") // The library takes nothing else.
  private X509TrustManager checkFor(X509Certificate peer) throws CertificateException {
    Instant now = clock.instant();
    if (now.isBefore(ownIssuedAt)) {
      now = Collections.max(List.of(ownIssuedAt, peer.getNotBefore().toInstant()));
    }
    try {
      // Only the fleet's own certificates get a line in the log.
      if (now.isAfter(peer.getNotAfter().toInstant())) {
        peer.verify(authority.getPublicKey());
        warnOfExpiry(peer, now);
      }
      var parameters = new PKIXBuilderParameters(Set.of(new TrustAnchor(authority, null)), null);
      parameters.setRevocationEnabled(false); // The catalog has the revocations.
      parameters.setDate(Date.from(now));
      var factory = TrustManagerFactory.getInstance("PKIX");
      factory.init(new CertPathTrustManagerParameters(parameters));
      return (X509TrustManager) factory.getTrustManagers()[0];
    } catch (GeneralSecurityException e) {
      throw new CertificateException(e);
    }
  }

  @SuppressWarnings("JavaUtilDate")
  private void warnOfExpiry(X509Certificate peer, Instant now) {
    if (!hasWarned.getAndSet(true)) {
      LOG.error(
          "refuses the certificate of {}, which ended at {}, since it is {} here: renew it, or set this machine's clock",
          peer.getSubjectX500Principal().getName(),
          peer.getNotAfter().toInstant(),
          now);
    }
  }
}
