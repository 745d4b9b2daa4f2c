package dev.tallymark.analyzer.lookback;

import dev.tallymark.seal.In;
import dev.tallymark.seal.Out;
import java.util.List;

/**
 * What a run needs to evaluate the rules of the version after its own.
 *
 * @param tables the names of that version's later tables
 */
public record Sequel(String source, List<String> tables) {
  void write(Out out) {
    out.text(source).list(tables, (table, o) -> o.text(table));
  }

  static Sequel read(In in) {
    return new Sequel(in.text(), List.copyOf(in.list(In::text)));
  }
}
