package dev.tallymark.cli.cluster;

import static dev.tallymark.cli.cluster.Cluster.program;
import static dev.tallymark.cli.cluster.Cluster.scan;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tallymark.server.config.FleetDir;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Files;
import java.nio.file.Path;
import javax.net.ssl.SSLHandshakeException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A fleet with TLS, and a thief who has one depot's key and the fleet's whole configuration. */
class TlsIT {
  private static final long DAY = 86_400_000;

  @Test
  void aDepotsCertificateSpeaksForThatDepotAlone(@TempDir Path temp) throws Exception {
    try (Cluster cluster =
        Cluster.up(temp, "--depots", 2, "--tallies", 1, "--clock", "manual", "--tls")) {
      Node tally = cluster.node("t0");
      Node hub = cluster.node("d000-a");
      assertThat(tally.url()).startsWith("https://");
      var health = HttpRequest.newBuilder(URI.create(tally.url() + "/v1/health")).build();
      assertThatThrownBy(() -> HttpClient.newHttpClient().send(health, BodyHandlers.ofString()))
          .isInstanceOf(SSLHandshakeException.class);

      tally.call("PUT", "/v1/programs/missing", program("missing")).is(201);
      hub.call("POST", "/v1/facts/scan", scan("Lost", "d000", 1_000)).is(200);
      hub.call("POST", "/v1/close", "{\"through\": " + 2 * DAY + "}").is(200);
      cluster.node("d001-a").kill();
      cluster.node("d001-b").kill();
      var dir = new FleetDir(cluster.dir());
      try (Subscriber missing = tally.subscribe("missing")) {
        try (var thief = new Forger(dir, "d000-b", "d001-a", 3 * DAY)) {
          Shell.eventually("t0 to hang up three times", () -> thief.hangUps() >= 3);
          assertThat(thief.seals()).isZero();
        }
        assertThat(missing.answers()).isEmpty();
        assertThat(tally.get("/v1/programs/missing/waiting").is(200).text()).contains("d001");

        // The control: the very same seal works with d001's own key.
        try (var owner = new Forger(dir, "d001-a", "d001-a", 3 * DAY)) {
          assertThat(missing.through(2 * DAY).column("parcel")).containsExactly("Lost");
          assertThat(owner.seals()).isPositive();
        }
      }
    }
  }

  @Test
  void aDepotJoinsAndANodeComesBackWithANewCertificate(@TempDir Path temp) throws Exception {
    try (Cluster founded =
        Cluster.up(temp, "--depots", 1, "--tallies", 1, "--clock", "manual", "--tls", "--proxy")) {
      founded.node("t0").call("PUT", "/v1/programs/missing", program("missing")).is(201);
      Shell.succeed(Shell.tallymark("add-depot", "--dir", founded.dir(), "d001"));
      Path key = founded.dir().resolve("keys/127.0.0.1/d000-b.pem");
      String before = Files.readString(key);
      Shell.succeed(Shell.tallymark("certify", "--dir", founded.dir(), "d000-b"));
      assertThat(Files.readString(key)).isNotEqualTo(before);
      founded.node("d000-b").kill();
      Shell.succeed(Shell.tallymark("up", "--dir", founded.dir()));
      var grown = new Cluster(founded.dir());
      grown.node("d001-b").insist("POST", "/v1/facts/scan", scan("Lost", "d001", 1_000)).is(200);
      grown.closeAll(2 * DAY);
      try (Subscriber missing = grown.node("t0").subscribe("missing")) {
        assertThat(missing.through(2 * DAY).column("parcel")).containsExactly("Lost");
      }
    }
  }
}
