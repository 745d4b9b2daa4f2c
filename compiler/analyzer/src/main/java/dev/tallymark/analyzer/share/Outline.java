package dev.tallymark.analyzer.share;

import dev.tallymark.analyzer.plan.Plan;
import dev.tallymark.analyzer.plan.Stage;
import dev.tallymark.seal.In;
import dev.tallymark.seal.Out;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/** All that a depot has to know of a plan, so that it need not compile the program. */
public record Outline(List<Extract> extracts, Optional<Remainder> remainder) {
  /**
   * What is left of the depots' stage without its extracts. It keeps state.
   *
   * @param sends for each send of the form, its position in the plan's stage
   */
  public record Remainder(List<Integer> sends, Form form) {}

  /** Whether depots send nothing for the plan but their closes and the rows of arrangements. */
  public boolean isEmpty() {
    return extracts.isEmpty() && remainder.isEmpty();
  }

  /** For a plan that shares no extract. Its depots' stage is all remainder, with every send. */
  public static Outline ofWholeStage(Plan plan) {
    Stage stage = plan.stages().getFirst();
    List<Integer> sends = IntStream.range(0, stage.sends().size()).boxed().toList();
    return new Outline(List.of(), Optional.of(new Remainder(sends, Form.of(stage, plan.schema()))));
  }

  /** About how much of the catalog it takes. */
  public int bytes() {
    // No stream, since each addition to the catalog asks this of every program.
    int bytes = remainder.isPresent() ? remainder.get().form.bytes() : 0;
    for (Extract extract : extracts) {
      bytes += extract.form().bytes();
    }
    return bytes;
  }

  public void write(Out out) {
    out.list(extracts, (extract, o) -> extract.form().write(o.natural(extract.send())));
    out.flag(remainder.isPresent());
    remainder.ifPresent(left -> left.form.write(out.list(left.sends, (n, o) -> o.natural(n))));
  }

  public static Outline read(In in) {
    return new Outline(
        in.list(_ -> new Extract(in.index(), Form.read(in))),
        in.flag()
            ? Optional.of(new Remainder(in.list(In::index), Form.read(in)))
            : Optional.empty());
  }
}
