package dev.tallymark.node.link;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tallymark.seal.In;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class ClaimCodecTest {
  private final ClaimCodec depot = new ClaimCodec();
  private final ClaimCodec twin = new ClaimCodec();

  @Test
  void aSealDoesNotGrowWithTheProgramsThatAreBehindOnceTheTwinHasTheirNames() {
    DepotClaim first = twin.decode(depot.encode(claim(100, 3_000), 1, 0));

    byte[] second = depot.encode(claim(101, 3_000), 2, 1);

    assertThat(second.length).isLessThanOrEqualTo(claim(101, 1).encode().length);
    DepotClaim read = twin.decode(second);
    assertThat(read).isEqualTo(claim(101, 3_000));
    assertThat(read.coverage().grouping()).isSameAs(first.coverage().grouping());
  }

  @Test
  void aListIsSentUntilASealThatCarriedItHasBeenAcknowledged() {
    var _ = twin.decode(depot.encode(claim(100, 50), 1, 0));
    var _ = depot.encode(claim(101, 60), 2, 1); // lost

    assertThat(twin.decode(depot.encode(claim(102, 60), 3, 1))).isEqualTo(claim(102, 60));
  }

  @Test
  void aSealOfAnotherFlowIsNotTakenToListNothing() {
    var _ = depot.encode(claim(100, 50), 1, 0);
    byte[] second = depot.encode(claim(101, 50), 2, 1);

    assertThatThrownBy(() -> twin.decode(second)).isInstanceOf(In.Malformed.class);
  }

  private static DepotClaim claim(long position, int behind) {
    var programs = ProgramSet.of(LongStream.range(0, behind).map(i -> 2 * i).boxed().toList());
    Coverage coverage =
        Coverage.level(new Reach(position, position, List.of(), position, List.of()))
            .with(programs, Reach.START);
    return new DepotClaim(
        coverage, position, false, false, programs, List.of(), List.of(), List.of());
  }
}
