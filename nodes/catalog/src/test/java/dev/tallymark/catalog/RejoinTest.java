package dev.tallymark.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.fakes.Machine;
import dev.tallymark.fakes.SmallFleet;
import dev.tallymark.fakes.World;
import dev.tallymark.language.core.Schema;
import dev.tallymark.node.Host;
import dev.tallymark.node.Permit;
import dev.tallymark.node.fleet.Catalog;
import dev.tallymark.node.fleet.Genesis;
import dev.tallymark.seal.In;
import dev.tallymark.seal.Out;
import io.microraft.model.impl.DefaultRaftModelFactory;
import io.microraft.model.message.VoteResponse;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** One real voter, with the other two played by the test. */
class RejoinTest {
  private final World world = new World(1);
  private final Genesis genesis = SmallFleet.genesis(Schema.EMPTY, 1, 0, 3, 1);
  private final Machine<Catalog> voter = world.start("t0", host -> Catalogs.member(host, genesis));
  private final Candidate first = world.start("t1", Candidate::new).node();
  private final Candidate second = world.start("t2", Candidate::new).node();

  @Test
  void aVoterThatLostItsDiskDoesNotVoteTwiceInATerm() {
    world.run(50);
    assertThat(first.stand(5)).containsExactly(true);
    voter.wipe();
    voter.start();
    world.run(50);
    assertThat(second.stand(5)).containsExactly(false);
    assertThat(second.stand(6)).containsExactly(true);
  }

  private final class Candidate {
    private final Wire wire;
    private final List<Boolean> votes = new ArrayList<>();
    private int term = 1;

    Candidate(Host host) {
      wire = new Wire(host, new CatalogTransport(host, _ -> true), this::receive);
    }

    List<Boolean> stand(int newTerm) {
      term = newTerm;
      votes.clear();
      var request =
          new DefaultRaftModelFactory()
              .createVoteRequestBuilder()
              .setGroupId(RaftForms.GROUP)
              .setSender(new RaftForms.Peer(""))
              .setTerm(term)
              .build();
      wire.send("t0", Wire.Kind.RAFT, Forms.bytes(request, RaftForms::write));
      world.run(50);
      return votes;
    }

    private void receive(String from, Wire.Kind kind, In in) {
      if (kind == Wire.Kind.ASK) {
        var out = new Out().flag(true);
        new Image(term, Image.Entry.NONE, List.of()).write(out);
        Delta.whole(genesis.fleet(), genesis.fleet()).write(out);
        Permit.NONE.write(out);
        wire.send(from, Wire.Kind.TELL, out.toBytes());
      } else if (kind == Wire.Kind.RAFT
          && new RaftForms(List.of()).read(from, in) instanceof VoteResponse vote) {
        votes.add(vote.isGranted());
      }
    }
  }
}
