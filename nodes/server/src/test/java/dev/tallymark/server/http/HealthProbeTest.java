package dev.tallymark.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.fakes.TestPorts;
import dev.tallymark.node.fleet.Retention;
import dev.tallymark.server.KnownBug;
import dev.tallymark.server.config.Endpoint;
import dev.tallymark.server.config.FleetConfig;
import dev.tallymark.server.config.NodeChanges;
import dev.tallymark.server.config.Tokens;
import dev.tallymark.server.host.Store;
import dev.tallymark.server.wire.Loop;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What a tally node learns of the others before it gives up a store that it cannot read (D1). */
class HealthProbeTest {
  private static final String HOST = "127.0.0.1";
  private static final List<String> OTHERS = List.of("t1", "t2");

  private final Loop loop = new Loop(Loop.threads(1));
  private final List<Endpoint> nodes =
      OTHERS.stream()
          .map(name -> Endpoint.on(HOST, name, Optional.empty(), _ -> TestPorts.claim()))
          .toList();
  private final HealthProbe probe =
      new HealthProbe(
          loop,
          new FleetConfig(
              "secret",
              OptionalLong.empty(),
              Tokens.create(List.of()),
              OTHERS,
              List.of(OTHERS),
              Optional.empty(),
              nodes,
              Retention.FOR_EVER,
              Optional.empty(),
              new NodeChanges(Map.of(), List.of(), List.of()),
              Optional.empty(),
              OptionalLong.empty()),
          Optional.empty());

  @AfterEach
  void stop() {
    loop.vertx().close().await();
  }

  @Test
  void theirStoresMayBeFailingWhileNoneAnswersOrOneSaysSo() {
    assertThat(probe.mayHaveDeviceErrors(List.of()).await()).isFalse();
    assertThat(probe.mayHaveDeviceErrors(OTHERS).await()).as("while none answers").isTrue();

    answer(nodes.getFirst(), "it is copying");
    // A busy machine can miss the probe's time, and the node then asks again too.
    for (int tries = 0; probe.mayHaveDeviceErrors(OTHERS).await(); tries++) {
      assertThat(tries).isLessThan(30);
    }

    answer(nodes.getLast(), Store.DEVICE_ERROR);
    for (int tries = 0; !probe.mayHaveDeviceErrors(OTHERS).await(); tries++) {
      assertThat(tries).isLessThan(30);
    }
  }

  @Test
  void aSecondFailingStoreIsNoReasonToWaitWhileAVoterHasAll() {
    failBeside(true);
    assertNeedless();
  }

  @ParameterizedTest
  @CsvSource({"false, t2", "true, t1"})
  void butItIsUnlessThatIsWholeAndNothingHasExpired(boolean replayable, String voter) {
    failBeside(replayable);
    for (int tries = 0;
        !probe.mayNeedOwnStore(OTHERS, List.of(voter), OptionalLong.of(7)).await();
        tries++) {
      assertThat(tries).isLessThan(30);
    }
  }

  @Test
  void aVoterThatMayHaveMissedAChangeDoesNotHaveAll() {
    failBeside(true);
    assertNeedless();
    for (OptionalLong own : List.of(OptionalLong.of(8), OptionalLong.empty())) {
      for (int tries = 0; !probe.mayNeedOwnStore(OTHERS, OTHERS, own).await(); tries++) {
        assertThat(tries).as("the wait with " + own).isLessThan(30);
      }
    }
  }

  @Test
  @KnownBug("the wait")
  void evenThenTheWaitEnds() {
    failBeside(false);
    assertNeedless();
  }

  private void assertNeedless() {
    for (int tries = 0, inARow = 0; inARow < 3; tries++) {
      assertThat(tries).as("the wait").isLessThan(30);
      inARow = probe.mayNeedOwnStore(OTHERS, OTHERS, OptionalLong.of(7)).await() ? 0 : inARow + 1;
    }
  }

  private void failBeside(boolean replayable) {
    answer(nodes.getFirst(), Store.DEVICE_ERROR);
    reply(
        nodes.getLast(), 503, "{\"replayable\": %b, \"catalog_version\": 7}".formatted(replayable));
  }

  private void answer(Endpoint node, String detail) {
    reply(node, 503, "{\"detail\": \"" + detail + "\"}");
  }

  private void reply(Endpoint node, int status, String body) {
    loop.vertx()
        .createHttpServer()
        .requestHandler(request -> request.response().setStatusCode(status).end(body))
        .listen(node.httpPort(), HOST)
        .await();
  }
}
