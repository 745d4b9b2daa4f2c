package dev.tallymark.tally.links;

import dev.tallymark.node.link.ProgramSet;
import dev.tallymark.seal.In;
import dev.tallymark.seal.Out;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * What a twin adds to each statement to the shards, for the plans that fetch links. A statement
 * takes effect only after all earlier tuples (I3). So whoever hears this has every request up to
 * {@code sent}, and every link that the twin's first-stage cut holds for the {@code heard} requests
 * of the {@code resting} programs.
 *
 * @param heard the last {@code sent} that it has heard of each twin
 * @param drains by {@code DrainCheck.identity}, those whose depots' logs it has, each with the
 *     greatest clock of a link in them
 */
public record LinkReceipt(
    Mark sent, List<Mark> heard, ProgramSet resting, SortedMap<Long, Long> drains) {
  /**
   * How many requests one run of a twin has sent.
   *
   * @param run drawn at random, since a twin that starts again counts anew
   */
  public record Mark(long run, long requests) {
    private void write(Out out) {
      out.fixed(run).natural(requests);
    }

    private static Mark read(In in) {
      return new Mark(in.fixed(), in.natural());
    }
  }

  /** Whether its twin has answered a program's requests up to that mark. */
  public boolean answers(long program, Mark last) {
    for (Mark mark : heard) {
      if (mark.run == last.run) {
        return mark.requests >= last.requests && resting.has(program);
      }
    }
    return false;
  }

  public Out write(Out out) {
    sent.write(out);
    resting.write(out.list(heard, Mark::write));
    return out.list(drains.entrySet(), (one, o) -> o.fixed(one.getKey()).signed(one.getValue()));
  }

  public static LinkReceipt read(In in) {
    Mark sent = Mark.read(in);
    List<Mark> heard = in.list(Mark::read);
    ProgramSet resting = ProgramSet.read(in);
    var drains = new TreeMap<Long, Long>();
    for (int left = in.index(); left > 0; left--) {
      drains.put(in.fixed(), in.signed());
    }
    return new LinkReceipt(sent, heard, resting, drains);
  }
}
