package dev.tallymark.analyzer.lookback;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.analyzer.Compiler;
import dev.tallymark.analyzer.plan.Layout;
import dev.tallymark.language.Language;
import dev.tallymark.language.core.Diagnostic;
import dev.tallymark.language.core.Schema;
import dev.tallymark.language.core.Source;
import dev.tallymark.seal.In;
import dev.tallymark.seal.Out;
import dev.tallymark.seal.Time;
import java.util.Base64;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;

class StoredDivisionTest {
  /** Written by a build of formats 9, with every field that its start points had. */
  private static final byte[] STORED =
      Base64.getMimeDecoder()
          .decode(
              """
              CkLGAQEXcmVnaW9uQDAwMDAwMDAwMDAwMDAwMDECAW8BcQYBDQIBbwIoASgBcQIoASgCHAIEARhob2xp
              ZGF5QDAwMDAwMDAwMDAwMDAwMDUD4QECAW8OARhjdXRfb2ZmQDAwMDAwMDAwMDAwMDAwMDL/////////
              //8BEgFxDgEYY3V0X29mZkAwMDAwMDAwMDAwMDAwMDAy////////////ARIBAgAAAmQwAQQJBhIBAQFg
              AQIAAAJkMAEECQYSAQEBYAEBAAENbyhwKSA6LSBhKHApLgEXcmVnaW9uQDAwMDAwMDAwMDAwMDAwMDMI
              AW8UKAE8AgABBAEBAAEAARhwcm9taXNlQDAwMDAwMDAwMDAwMDAwMDT///////////8BAXECBAD/////
              //////8BAAAEBgEBbwEBMAUKAQV3aWR0aAEYMAcEAQFvAA==
              """);

  @Test
  void aStoredPlanKeepsItsTablesAndItsBytes() {
    StartPoint read = StartPoint.read(new In(STORED));
    assertThat(read.scope().isDivided()).isTrue();
    assertThat(read.scope().until()).isEqualTo(99);
    assertThat(read.scope().allTables())
        .containsExactlyInAnyOrder(
            "region@0000000000000001",
            "cut_off@0000000000000002",
            "region@0000000000000003",
            "promise@0000000000000004",
            "holiday@0000000000000005");
    var out = new Out();
    read.write(out);
    assertThat(out.toBytes()).isEqualTo(STORED);
  }

  @Test
  void itCannotBePlannedAgain() {
    Schema schema =
        Language.schema(new Source("schema", ".stream s(d: symbol owner, t: time clock)"))
            .orElseThrow();
    var scope =
        new RunScope(
            99,
            RunScope.WHOLE.tables(),
            List.of(),
            List.of(),
            Time.NEVER,
            Optional.empty(),
            Optional.empty(),
            OptionalLong.empty(),
            StateStart.FIRST,
            List.of(),
            StartPoint.read(new In(STORED)).scope().division());
    var source = new Source("program", ".decl o(d: symbol) .output o o(d) :- s(d, _).");
    assertThat(
            Compiler.compile(
                    schema,
                    source,
                    new Layout.Fleet(1),
                    new StartPoint(5, OptionalLong.empty(), scope))
                .diagnostics())
        .extracting(Diagnostic::code)
        .containsExactly("other-versions");
  }
}
