package dev.tallymark.tally.why;

import dev.tallymark.language.core.Schema;
import dev.tallymark.language.core.Term;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/** One node of an explanation's tree. Its values are constant terms, and none is private. */
public final class Reason {
  public enum Kind {
    /** A row of a derived relation. Its text is the rule, and its children the rule's subgoals. */
    RULE,
    /** A fact of a stream. */
    FACT,
    /** A row of a static relation. */
    STATIC,
    /** A negation that holds. Its row has the variables that it takes from its rule. */
    ABSENT,
    /** An aggregate. Its row is as for a negation, and its children are a sample of its input. */
    AGGREGATE,
    /** A row that a rule's positive subgoals would give, but that is refuted or has to wait. */
    CANDIDATE,
    /** What a candidate fails on. Its children are witnesses of a negation, or aggregates. */
    REFUTATION
  }

  private final Kind kind;
  private Optional<String> relation;
  private Map<String, Term> row;
  private final List<Reason> because = new ArrayList<>();
  private Optional<String> text = Optional.empty();
  private Optional<Term> value = Optional.empty();
  private List<Explanation.Awaited> awaits = List.of();
  private boolean sampled;
  private boolean incomplete;

  Reason(Kind kind, Optional<String> relation, Map<String, Term> row) {
    this.kind = kind;
    this.relation = relation;
    this.row = Collections.unmodifiableMap(row);
  }

  public Kind kind() {
    return kind;
  }

  public Optional<String> relation() {
    return relation;
  }

  public Map<String, Term> row() {
    return row;
  }

  /** The part of the source that it stands for. */
  public Optional<String> text() {
    return text;
  }

  /** An aggregate's result, unless it only had to pass a threshold. */
  public Optional<Term> value() {
    return value;
  }

  public List<Explanation.Awaited> awaits() {
    return awaits;
  }

  public List<Reason> because() {
    return Collections.unmodifiableList(because);
  }

  /** Whether its children are only some of those that there are. */
  public boolean isSampled() {
    return sampled;
  }

  /** Whether its children could not be found, or not within the limits. */
  public boolean isIncomplete() {
    return incomplete;
  }

  /** Itself and all beneath it, parents first. */
  public Stream<Reason> all() {
    return Stream.concat(Stream.of(this), because.stream().flatMap(Reason::all));
  }

  /** Says whether it was new. */
  boolean add(Reason child) {
    return because.stream().noneMatch(child::saysTheSameAs) && because.add(child);
  }

  private boolean saysTheSameAs(Reason other) {
    return kind == other.kind
        && relation.equals(other.relation)
        && row.equals(other.row)
        && (relation.isPresent() || text.equals(other.text));
  }

  Reason withText(String source) {
    text = Optional.of(source);
    return this;
  }

  /** For a fact that has turned out to be one of its stream's companion. */
  void markLate(String column, Term recorded) {
    var stamped = new LinkedHashMap<>(row);
    stamped.put(column, recorded);
    row = Collections.unmodifiableMap(stamped);
    relation = relation.map(Schema::companionOf);
  }

  void setValue(Term result) {
    value = Optional.of(result);
  }

  void setAwaits(List<Explanation.Awaited> closes) {
    awaits = closes;
  }

  void markSampled() {
    sampled = true;
  }

  void markIncomplete() {
    incomplete = true;
  }
}
