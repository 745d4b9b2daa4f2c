package dev.tallymark.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tallymark.analyzer.plan.Send;
import dev.tallymark.analyzer.plan.Stage;
import dev.tallymark.analyzer.plan.Step;
import dev.tallymark.analyzer.plan.Table;
import dev.tallymark.analyzer.plan.Wait;
import dev.tallymark.language.core.Column;
import dev.tallymark.language.core.Functor;
import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.Literal.Atom;
import dev.tallymark.language.core.Literal.Comparison;
import dev.tallymark.language.core.Literal.Operator;
import dev.tallymark.language.core.Relation;
import dev.tallymark.language.core.Schema;
import dev.tallymark.language.core.Span;
import dev.tallymark.language.core.Term;
import dev.tallymark.language.core.Term.Variable;
import dev.tallymark.language.core.Type;
import dev.tallymark.seal.Cut;
import dev.tallymark.seal.Depots;
import dev.tallymark.seal.Need;
import dev.tallymark.seal.Roster;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;

/** The missing-parcel stage written out in full, so that no planner stands between. */
class HandMadeStageTest {
  private static final Variable P = new Variable("p", Type.SYMBOL);
  private static final Variable D = new Variable("d", Type.SYMBOL);
  private static final Variable T = new Variable("t", Type.TIME);
  private static final Variable U = new Variable("u", Type.TIME);
  private static final Term DEADLINE =
      new Term.Call(Functor.ADD, List.of(T, new Term.Numeric(100, Type.NUMBER)), Type.TIME);
  private static final Roster ROSTER = new Roster(List.of("d0", "d1"));

  private final List<Tuple> sent = new ArrayList<>();
  private final Engine.Sink sink = (_, tuple) -> sent.add(tuple);
  private Engine engine = Engines.create(setup(), sink);

  @Test
  void anAnswerComesAtTheCloseThatMeetsItsNeedAndOnlyOnce() {
    scan("a parcel that goes on", "d0", 10);
    scan("a parcel that goes on", "d1", 110);
    scan("a parcel that is lost", "d0", 10);
    close(200, 109);
    assertThat(sent).isEmpty();
    assertThat(engine.holdups(cut(200, 109)))
        .containsExactly(new Engine.Holdup("d1", 0, 110), new Engine.Holdup("d0", 0, 210));

    close(200, 110);
    scan("a parcel that is lost", "d0", 10);
    scan("a parcel that goes on", "d0", 10);
    close(200, 200);

    assertThat(sent).hasSize(1);
    assertThat(Values.decode(sent.getFirst().values()))
        .containsExactly("a parcel that is lost", "d0", 10L);
    assertThat(sent.getFirst().stamp()).isEqualTo(110);
    assertThat(sent.getFirst().need().parts()).containsExactly(new Need.Part(0, 110, Depots.ALL));
  }

  @Test
  void twoCutsAreNeverMerged() {
    scan("p", "d0", 10);
    close(200, 50);
    close(50, 200);
    assertThat(sent).isEmpty();
    assertThat(engine.finished()).contains(cut(50, 200));
  }

  @Test
  void aRestoredEngineGoesOnAndEndsEmpty() throws IOException {
    scan("p", "d0", 10);
    scan("q", "d1", 60);
    close(20, 60);
    var saved = new ByteArrayOutputStream();
    engine.save(saved);
    engine = Engines.restore(setup(), sink, new ByteArrayInputStream(saved.toByteArray()));
    scan("q", "d0", 30);
    close(500, 500);
    assertThat(sent.stream().map(tuple -> Values.decode(tuple.values())))
        .containsExactlyInAnyOrder(List.of("p", "d0", 10L), List.of("q", "d1", 60L));
    assertThat(engine.stateBytes()).isZero();
  }

  @Test
  void damageToASavedEngineIsNoticed() throws IOException {
    scan("p", "d0", 10);
    close(5, 5);
    var saved = new ByteArrayOutputStream();
    engine.save(saved);
    for (int at = 0; at < saved.size(); at++) {
      byte[] damaged = saved.toByteArray();
      damaged[at] ^= 4;
      assertThatThrownBy(() -> Engines.restore(setup(), sink, new ByteArrayInputStream(damaged)))
          .isInstanceOf(IOException.class);
    }
  }

  private void scan(String parcel, String depot, long at) {
    engine.fact(0, Values.encode(List.of(parcel, depot, at)));
  }

  private void close(long first, long second) {
    engine.advance(cut(first, second));
    for (int runs = 0; !engine.run(1); runs++) {
      assertThat(runs).isLessThan(1000);
    }
  }

  private static Cut cut(long first, long second) {
    return new Cut(ROSTER, 1, Math.max(first, second), (_, depot) -> depot == 0 ? first : second);
  }

  private static Engine.Setup setup() {
    List<Column> columns =
        List.of(
            new Column("parcel", Type.SYMBOL, Column.Role.PLAIN),
            new Column("depot", Type.SYMBOL, Column.Role.OWNER),
            new Column("at", Type.TIME, Column.Role.CLOCK));
    var scan = new Relation("scan", columns, new Relation.Stream(), Span.NOWHERE);
    var missing = new Relation("missing", columns, new Relation.Derived(), Span.NOWHERE);
    List<Literal> later =
        List.of(
            atom("scan", P, new Variable("e", Type.SYMBOL), U),
            new Comparison(Operator.LESS, T, U, Span.NOWHERE),
            new Comparison(Operator.LESS_OR_EQUAL, U, DEADLINE, Span.NOWHERE));
    var decide =
        new Step.Decide(
            atom("missing", P, D, T),
            atom("scan", P, D, T),
            new Literal.Negation(List.of(P, T), later, Span.NOWHERE),
            List.of(),
            everyDepot(DEADLINE),
            Optional.empty());
    List<Wait> ownDepot = List.of(new Wait.Close("scan", new Wait.One(D), List.of(T)));
    var stage =
        new Stage(
            List.of(
                new Table(scan, false, List.of(P, D, T), ownDepot, everyDepot(T)),
                new Table(missing, false, List.of(P, D, T), everyDepot(DEADLINE), List.of())),
            List.of(List.of(decide)),
            List.of(new Send.Answer("missing", 0)),
            false);
    return new Engine.Setup(new Schema(List.of(scan), List.of()), stage, Map.of(), 0);
  }

  private static List<Wait> everyDepot(Term through) {
    return List.of(new Wait.Close("scan", new Wait.Every(), List.of(through)));
  }

  private static Atom atom(String relation, Term... arguments) {
    return new Atom(relation, List.of(arguments), Span.NOWHERE);
  }
}
