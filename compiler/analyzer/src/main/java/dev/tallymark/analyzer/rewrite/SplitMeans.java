package dev.tallymark.analyzer.rewrite;

import dev.tallymark.analyzer.ir.Literals;
import dev.tallymark.language.core.Functor;
import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.Literal.Aggregate;
import dev.tallymark.language.core.Literal.Comparison;
import dev.tallymark.language.core.Literal.Operator;
import dev.tallymark.language.core.Literal.Point;
import dev.tallymark.language.core.Span;
import dev.tallymark.language.core.Term;
import dev.tallymark.language.core.Term.Variable;
import dev.tallymark.language.core.Type;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Turns a mean into a sum divided by a count, which is how it is defined. Unlike the mean, both can
 * be folded as rows come, and added up from the depots' shares.
 */
public final class SplitMeans {
  private final Namespace names;
  private final Feeds feeds;
  private final Map<Point, Point> written;

  private SplitMeans(Draft draft, Namespace names) {
    this.names = names;
    this.feeds = Feeds.of(draft.program(names));
    this.written = new HashMap<>(draft.written());
  }

  public static Draft apply(Draft draft, Namespace names) {
    var pass = new SplitMeans(draft, names);
    List<Clause> clauses =
        draft.clauses().stream()
            .map(
                c ->
                    c.part(c.rule().head(), c.rule().body().stream().flatMap(pass::split).toList()))
            .toList();
    return new Draft(clauses, draft.ranks(), pass.written);
  }

  private Stream<Literal> split(Literal literal) {
    if (literal instanceof Literal.Negation test && Points.onlyTestsAggregates(test)) {
      Point rewritten = Points.with(test, test.body().stream().flatMap(this::split).toList());
      if (!rewritten.equals(test)) {
        written.put(rewritten, test);
      }
      return Stream.of(rewritten);
    }
    if (!(literal instanceof Aggregate mean)
        || mean.fold() != Literal.Fold.MEAN
        || feeds.fixed(mean)
        || Groups.of(mean).isEmpty()) {
      return Stream.of(literal);
    }
    Term target = mean.target().orElseThrow();
    Variable total = names.fresh("sum", Type.FLOAT);
    Variable count = names.fresh("count", Type.NUMBER);
    // A binding whose term has no value is not counted either.
    Variable term = names.fresh("term", Type.FLOAT);
    var body = new ArrayList<>(mean.body());
    body.add(Literals.equal(term, target));
    var over = new ArrayList<>(mean.over());
    over.add(term);
    var sum =
        new Aggregate(
            total, Literal.Fold.SUM, Optional.of(term), over, mean.outer(), body, mean.span());
    var terms = (Aggregate) names.apart(mean.outer()).apply(sum);
    var counted =
        new Aggregate(
            count,
            Literal.Fold.COUNT,
            Optional.empty(),
            terms.over(),
            mean.outer(),
            terms.body(),
            mean.span());
    written.put(sum, mean);
    written.put(counted, mean);
    Term divisor = new Term.Call(Functor.TO_FLOAT, List.of(count), Type.FLOAT);
    return Stream.of(
        counted,
        new Comparison(Operator.GREATER, count, new Term.Numeric(0, Type.NUMBER), Span.NOWHERE),
        sum,
        Literals.equal(
            mean.result(), new Term.Call(Functor.DIVIDE, List.of(total, divisor), Type.FLOAT)));
  }
}
