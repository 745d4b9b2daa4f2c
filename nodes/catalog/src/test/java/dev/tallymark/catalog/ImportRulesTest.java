package dev.tallymark.catalog;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.language.core.LinkedText;
import dev.tallymark.language.core.Source;
import dev.tallymark.language.link.ModuleText;
import dev.tallymark.node.fleet.Catalog.Outcome;
import dev.tallymark.node.fleet.Change;
import dev.tallymark.node.fleet.EntityTags;
import dev.tallymark.node.fleet.Groups;
import dev.tallymark.node.fleet.Resource;
import dev.tallymark.seal.In;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

/** The ledger itself holds changes to these rules, since two calls may each have passed a check. */
class ImportRulesTest {
  private static final Change.Caller ADMIN = new Change.Caller("admin", true, Optional.empty());
  private static final String SECRET = ".decl o(x: number) .output o o(1).";
  private static final String MODULE = ".decl o(x: number) o(1).";

  private final Ledger ledger = new Ledger(new Cluster(1, 3, 1).newest());
  private long ids;

  @Test
  void modulesAndProgramsHaveOneSpaceOfNames() {
    assertThat(ask(program("a", SECRET, "ann"))).isEqualTo(Outcome.CHANGED);
    assertThat(ask(module("b", MODULE))).isEqualTo(Outcome.CHANGED);

    assertThat(ask(module("a", MODULE))).isEqualTo(Outcome.REFUSED);
    assertThat(ask(program("b", SECRET, "ann"))).isEqualTo(Outcome.REFUSED);
  }

  @Test
  void anOlderLogIsReplayedWithItsClash() {
    ask(program("a", SECRET, "ann"));

    assertThat(logged(module("a", MODULE), Proposal.Rules.FORMAT_10)).isEqualTo(Outcome.CHANGED);
    assertThat(ask(module("a", MODULE + " o(2)."))).isEqualTo(Outcome.CHANGED);
  }

  @Test
  void anImporterThatWasLinkedBeforeARestrictionIsRefusedAfterIt() {
    ask(program("secret", SECRET, "ann"));
    Change.AddProgram importer = program("report", importing(SECRET), "bob");
    ask(readers("secret", "finance"));

    assertThat(ask(importer)).isEqualTo(Outcome.REFUSED);
    assertThat(ask(importer.withReaders(groups("finance")))).isEqualTo(Outcome.CHANGED);
  }

  @Test
  void anotherAuthorsImporterBarsARestrictionUntilItHasNoOtherReaders() {
    ask(program("secret", SECRET, "ann"));
    ask(program("report", importing(SECRET), "bob"));

    assertThat(ask(readers("secret", "finance"))).isEqualTo(Outcome.REFUSED);
    ask(readers("report", "finance", "sales"));
    assertThat(ask(readers("secret", "finance"))).isEqualTo(Outcome.REFUSED);
    ask(readers("report", "finance"));
    assertThat(ask(readers("secret", "finance"))).isEqualTo(Outcome.CHANGED);
  }

  @Test
  void theAuthorsOwnImportersAreRestrictedWithIt() {
    ask(program("secret", SECRET, "ann"));
    ask(program("open", importing(SECRET), "ann"));
    ask(program("shared", importing(SECRET), "ann").withReaders(groups("audit", "sales")));
    ask(program("apart", SECRET, "ann"));
    String tag = new EntityTags(ledger.fleet()).of(Resource.program("open"));

    assertThat(ask(readers("secret", "audit", "finance"))).isEqualTo(Outcome.CHANGED);

    assertThat(readersOf("open")).isEqualTo(groups("audit", "finance"));
    assertThat(readersOf("shared")).isEqualTo(groups("audit"));
    assertThat(readersOf("apart")).isEmpty();
    assertThat(new EntityTags(ledger.fleet()).of(Resource.program("open"))).isNotEqualTo(tag);
  }

  @Test
  void soAreTheImportersOfThose() {
    ask(program("secret", SECRET, "ann"));
    ask(program("mid", importing(SECRET), "ann"));
    String top = ".import mid .decl r(x: number) .output r" + LinkedText.section("mid", 1, SECRET);
    ask(program("own", top, "ann"));
    ask(program("theirs", top, "bob"));

    assertThat(ask(readers("secret", "finance"))).isEqualTo(Outcome.REFUSED);
    ask(readers("theirs", "finance"));
    assertThat(ask(readers("secret", "finance"))).isEqualTo(Outcome.CHANGED);
    assertThat(readersOf("own")).isEqualTo(groups("finance"));
  }

  @Test
  void anImporterThatWasOpenedStaysOpenWhenReadersAreAdded() {
    ask(program("secret", SECRET, "ann").withReaders(groups("finance")));
    ask(program("report", importing(SECRET), "bob").withReaders(groups("finance")));
    ask(new Change.SetReaders(originOf("report"), Optional.empty()));

    assertThat(ask(readers("secret", "audit", "finance"))).isEqualTo(Outcome.CHANGED);
    assertThat(readersOf("report")).isEmpty();
  }

  private static String importing(String text) {
    return ".import secret .decl r(x: number) .output r" + LinkedText.section("secret", 1, text);
  }

  private static Change.AddProgram program(String name, String source, String author) {
    return new Change.AddProgram(name, source, 0, true, author);
  }

  private static Change module(String name, String source) {
    return new Change.PutModule(
        name, ModuleText.parse(new Source(name, source)).orElseThrow(), "bob", true);
  }

  private Change readers(String name, String... groups) {
    return new Change.SetReaders(originOf(name), groups(groups));
  }

  private long originOf(String name) {
    return requireNonNull(ledger.fleet().programs().get(name)).origin();
  }

  private Optional<Groups> readersOf(String name) {
    return ledger.fleet().revisions().restrictions().readersOf(name);
  }

  private static Optional<Groups> groups(String... names) {
    return Optional.of(Groups.of(List.of(names)));
  }

  private Outcome ask(Change change) {
    return logged(change, Proposal.Rules.CURRENT);
  }

  private Outcome logged(Change change, Proposal.Rules rules) {
    var asked = new Change.ByCaller(ADMIN, change);
    var proposal = new Proposal(ids++, ledger.fleet().version(), asked, rules);
    return ledger.apply(Proposal.read(new In(Forms.bytes(proposal, Proposal::write))));
  }
}
