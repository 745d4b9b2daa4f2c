package dev.tallymark.simulator;

import static dev.tallymark.simulator.ScriptedFleet.HOUR;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.node.Topic;
import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.node.link.LinkText;
import dev.tallymark.node.link.Route;
import dev.tallymark.seal.In;
import dev.tallymark.seal.Out;
import dev.tallymark.seal.flow.Forward;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

/**
 * Fleets that differ only in private values send the same bytes out of their sites, but for
 * digests.
 */
class PrivateWireTest {
  private static final String OUT = ".decl out(p: symbol, n: number)\n.output out\n";
  private static final List<String> PROGRAMS =
      List.of(
          "out(p, t) :- scan{parcel: p, at: t, signer: \"kim\"}.",
          "out(p, 6 / (u - t)) :- scan{parcel: p, depot: d, at: t, signer: s},"
              + " scan{depot: d, at: u, signer: z}, s != z.",
          "out(p, t) :- scan{parcel: p, depot: d, at: t, signer: s},"
              + " !{ scan{depot: d, at: u, signer: s}, u < t }.",
          "out(r, n) :- scan{route: r}, n = count : { scan{route: r, at: t}, t < 1h }.",
          ".decl by(d: symbol, s: symbol, t: time) by(d, s, t) :- scan{depot: d, signer: s, at: t}."
              + " by(d, \"kim\", -1) :- scan{depot: d}."
              + " out(p, t) :- scan{parcel: p, depot: d, signer: z}, by(d, s, t), s != z.",
          // This costs a little more than a short fact may cost in a shared extract.
          "out(p, g) :- scan{parcel: p, at: t}, g = range(0, 700), g * g = t.");

  @Test
  void theBytesThatLeaveASiteDoNotDependOnItsPrivateValues() {
    List<String> first = wire(List.of("kim", "ann", "bob", "zed"));
    List<String> second = wire(List.of("kim", "z".repeat(2_000), "жук", ""));
    for (int i = 0; i < Math.min(first.size(), second.size()); i++) {
      assertThat(second.get(i)).isEqualTo(first.get(i));
    }
    assertThat(second).hasSameSizeAs(first);
  }

  private static List<String> wire(List<String> signers) {
    var fleet = new ScriptedFleet(2, 3, 2);
    var wire = new ArrayList<String>();
    var _ =
        fleet
            .world
            .network()
            .lose(
                message -> {
                  if (message.from().startsWith("d") && !message.to().startsWith("d")) {
                    wire.add(
                        message.from()
                            + " "
                            + message.to()
                            + " "
                            + text(message.topic(), message.body()));
                  }
                  return false;
                });
    var programs = new ArrayList<Deployment>();
    PROGRAMS.forEach(rules -> programs.add(fleet.deploy("p" + programs.size(), OUT + rules)));
    var random = new Random(1);
    for (int i = 0; i < 16; i++) {
      String signer = signers.get(random.nextInt(signers.size()));
      fleet.signedScan("p" + random.nextInt(4), "d00" + random.nextInt(2), i / 2, signer);
    }
    fleet.close(2 * HOUR, "d000", "d001");
    programs.forEach(program -> assertThat(fleet.answers("t0", program)).isNotEmpty());
    return wire;
  }

  /** Seals and tuples have the digest of the log, which must tell any two histories apart. */
  private static String text(Topic topic, byte[] body) {
    String described = LinkText.describe(topic, body);
    return LinkText.isSeal(topic, body)
        ? body.length + " " + described.replaceAll("digest=-?\\d+", "digest")
        : described + " " + HexFormat.of().formatHex(withoutDigest(topic, body));
  }

  /** The log's end comes last, and has the digest after its position. */
  private static byte[] withoutDigest(Topic topic, byte[] body) {
    byte[] blanked = body.clone();
    if (topic == Topic.FLOW) {
      var in = new In(body);
      Route.read(in);
      if (Forward.read(in) instanceof Forward.Data data && data.logEnd().length > 0) {
        int position = new Out().natural(new In(data.logEnd()).natural()).toBytes().length;
        int digest = body.length - data.logEnd().length + position;
        Arrays.fill(blanked, digest, digest + Long.BYTES, (byte) 0);
      }
    }
    return blanked;
  }
}
