package dev.tallymark.cli.fleet;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tallymark.cli.KnownBug;
import dev.tallymark.server.config.FleetDir;
import dev.tallymark.server.config.Keys;
import dev.tallymark.server.wire.Tls;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import javax.net.ssl.X509TrustManager;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** How a node judges its partner's certificate when its own clock is wrong. */
class WrongClockCertificatesTest {
  @Test
  void aClockThatHasGoneBackChangesNothing(@TempDir Path temp) throws Exception {
    Tls own = certified(temp.resolve("own"));
    Tls stranger = certified(temp.resolve("other"));

    for (Instant now : new Instant[] {Instant.EPOCH, inDays(-730), inDays(0)}) {
      assertThatCode(() -> check(own, own, now)).doesNotThrowAnyException();
      assertThatCode(() -> own.check("d000-a", now)).as("a renewal").doesNotThrowAnyException();
      assertThatThrownBy(() -> check(own, stranger, now)).isInstanceOf(CertificateException.class);
    }
  }

  @Test
  void aCertificateStillEnds(@TempDir Path temp) throws Exception {
    Tls own = certified(temp);

    assertThatThrownBy(() -> check(own, own, inDays(826))).isInstanceOf(CertificateException.class);
  }

  /** The node has nothing that tells this from the test above. */
  @Test
  @KnownBug("a clock that is years ahead")
  void aClockThatIsFarAheadChangesNothing(@TempDir Path temp) throws Exception {
    Tls own = certified(temp);

    assertThatCode(() -> check(own, own, inDays(1_100)))
        .as("a clock that is years ahead")
        .doesNotThrowAnyException();
  }

  private static Instant inDays(long days) {
    return Instant.now().plus(Duration.ofDays(days));
  }

  private static Tls certified(Path root) throws IOException {
    var keys = new Keys(new FleetDir(root));
    Authority.found(keys).certify("127.0.0.1", "d000-a");
    return new Tls(
        keys.authority().orElseThrow(), Files.readString(keys.fileOf("127.0.0.1", "d000-a")));
  }

  private static void check(Tls own, Tls peer, Instant now) throws CertificateException {
    String pem = peer.own().substring(peer.own().indexOf("-----BEGIN CERTIFICATE"));
    var chain =
        new X509Certificate[] {
          (X509Certificate)
              CertificateFactory.getInstance("X.509")
                  .generateCertificate(new ByteArrayInputStream(pem.getBytes(UTF_8)))
        };
    X509TrustManager check = own.peerCheck(InstantSource.fixed(now));
    check.checkClientTrusted(chain, "EC");
    check.checkServerTrusted(chain, "UNKNOWN");
  }
}
