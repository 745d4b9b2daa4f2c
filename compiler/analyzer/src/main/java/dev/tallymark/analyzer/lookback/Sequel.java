package dev.tallymark.analyzer.lookback;

import dev.tallymark.seal.In;
import dev.tallymark.seal.Out;
import dev.tallymark.seal.Time;
import java.util.List;

/**
 * What a run needs to evaluate the rules of the version after its own.
 *
 * @param tables the names of that version's later tables
 * @param start its derivations that are final by then are of no interest, and stay at the depots
 */
public record Sequel(String source, List<String> tables, long start) {
  public Sequel(String source, List<String> tables) {
    this(source, tables, Time.NEVER);
  }

  void write(Out out) {
    out.text(source).list(tables, (table, o) -> o.text(table)).signed(start);
  }

  static Sequel read(In in) {
    return new Sequel(in.text(), List.copyOf(in.list(In::text)), in.signed());
  }
}
