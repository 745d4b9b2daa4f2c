package dev.tallymark.node.fleet;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.analyzer.lookback.LookBack;
import dev.tallymark.analyzer.lookback.StartPoint;
import dev.tallymark.analyzer.share.Outline;
import dev.tallymark.seal.In;
import dev.tallymark.seal.Out;
import dev.tallymark.seal.TaggedFields;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class DeploymentTest {
  private static final Outline OUTLINE = new Outline(List.of(), Optional.empty());

  @Test
  void readsWhatItWrote() {
    var lookBack = new LookBack(StartPoint.at(9), new TreeMap<>(Map.of("scan", -5L)));
    var compiled = new CompiledProgram(lookBack, OUTLINE, StoredPlan.of(new byte[] {1, 2}));
    Deployment program = with(ProgramOptions.DEFAULT.withCompiled(compiled));
    var out = new Out();
    program.write(out);
    assertThat(read(out)).isEqualTo(program);
  }

  @Test
  void readsWhatVersionOneOfTheStoreHeld() {
    assertThat(read(fixedFields().flag(false))).isEqualTo(with(ProgramOptions.DEFAULT));
    Out outlined = fixedFields().flag(true);
    OUTLINE.write(outlined);
    assertThat(read(outlined)).isEqualTo(with(ProgramOptions.DEFAULT.withOutline(OUTLINE)));
  }

  @Test
  void skipsAFieldThatALaterBuildAdded() {
    Out out = fixedFields().octet(2);
    new TaggedFields().put(99, "unknown", (text, o) -> o.text(text)).write(out);
    assertThat(read(out)).isEqualTo(with(ProgramOptions.DEFAULT));
  }

  private static Deployment with(ProgramOptions options) {
    return new Deployment(7, "p", "source", -5, 3, 2, "ann", 11, options);
  }

  private static Out fixedFields() {
    Out out = new Out().natural(7).text("p").text("source").signed(-5);
    return out.natural(3).natural(2).text("ann").fixed(11);
  }

  private static Deployment read(Out out) {
    var in = new In(out.toBytes());
    Deployment program = Deployment.read(in);
    assertThat(in.hasMore()).isFalse();
    return program;
  }
}
