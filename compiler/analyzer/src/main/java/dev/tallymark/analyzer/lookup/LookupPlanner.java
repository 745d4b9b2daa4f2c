package dev.tallymark.analyzer.lookup;

import dev.tallymark.analyzer.QuestionPlan;
import dev.tallymark.analyzer.ir.Literals;
import dev.tallymark.analyzer.lookback.LookBack;
import dev.tallymark.analyzer.lookback.StartPoint;
import dev.tallymark.analyzer.plan.Layout;
import dev.tallymark.analyzer.plan.Plan;
import dev.tallymark.analyzer.plan.PlanCodec;
import dev.tallymark.analyzer.plan.Stage;
import dev.tallymark.analyzer.plan.Table;
import dev.tallymark.analyzer.rewrite.Steps;
import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.Program;
import dev.tallymark.language.core.Relation;
import dev.tallymark.language.core.Result;
import dev.tallymark.language.core.Rule;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiFunction;

/**
 * Plans lookups, and keeps the latest plans. Questions that differ only in the symbols which they
 * look up share one: it is compiled with placeholders, and each reads it back with its own symbols.
 * For any thread.
 */
public final class LookupPlanner {
  private static final Layout ONE_SHARD = new Layout.Fleet(1);
  private static final int MAX_PLAN_BYTES = 1 << 20;
  private static final int TEMPLATES_KEPT = 128;
  private static final int PLAN_BYTES_KEPT = 8 << 20;

  /** A longer text may have unused rules, which would make its key far larger than its plan. */
  private static final int MAX_KEPT_CHARS = 16 << 10;

  private static final int MAX_KEPT_RULES = 256;

  /** A placeholder repeats one control character. */
  private static final int MAX_PLACEHOLDERS = 31;

  private record Key(Program shape, Object settings) {}

  @SuppressWarnings("ArrayRecordComponent") // Templates are never compared.
  private record Template(
      byte[] plan, LookBack lookBack, StartPoint covered, boolean mayWaitLonger) {}

  private final LinkedHashMap<Key, Template> templates = new LinkedHashMap<>(16, 0.75f, true);

  /**
   * Empty if the program is no lookup, or the planner refuses it.
   *
   * @param settings are equal only for planners that do the same
   */
  public Optional<LookupPlan> plan(
      Program program, Object settings, BiFunction<Program, Layout, Result<QuestionPlan>> planner) {
    List<FactSelector> selectors = RelevantFacts.of(program).orElse(List.of());
    // The office has no index of old rows by symbol, and the shards have a copy that readers share.
    if (selectors.isEmpty() || readsAReference(program)) {
      return Optional.empty();
    }
    Map<String, String> placeholders = placeholdersFor(selectors, ExaminedSymbols.in(program));
    Optional<Program> shape =
        isSmall(program) ? SymbolRenaming.apply(program, placeholders) : Optional.empty();
    var symbols = new HashMap<String, String>();
    Optional<Template> template;
    if (shape.isPresent()) {
      placeholders.forEach((symbol, placeholder) -> symbols.put(placeholder, symbol));
      var key = new Key(shape.get(), settings);
      template = kept(key).or(() -> compile(shape.get(), planner).map(made -> keep(key, made)));
    } else {
      template = compile(program, planner);
    }
    return template
        .map(
            made ->
                new LookupPlan(
                    PlanCodec.decode(made.plan, program.schema(), symbols),
                    selectors,
                    made.lookBack,
                    made.covered,
                    made.mayWaitLonger))
        .filter(LookupPlanner::selectsFromEveryStream);
  }

  public static boolean readsAReference(Program program) {
    return program.rules().stream()
        .flatMap(rule -> Literals.atoms(rule.body()).stream())
        .anyMatch(atom -> program.relation(atom.relation()).isReference());
  }

  private static boolean isSmall(Program program) {
    return program.rules().size() <= MAX_KEPT_RULES
        && program.rules().stream()
            .allMatch(rule -> rule.span().source().text().length() <= MAX_KEPT_CHARS);
  }

  /** Each is as long as its symbol, since the test of a blinded value can depend on the length. */
  private static Map<String, String> placeholdersFor(
      List<FactSelector> selectors, Set<String> examined) {
    var placeholders = new LinkedHashMap<String, String>();
    selectors.stream()
        .flatMap(selector -> selector.conditions().stream())
        .flatMap(condition -> condition.values().stream())
        .filter(symbol -> !symbol.isEmpty() && symbol.chars().allMatch(one -> one < 128))
        .filter(symbol -> !examined.contains(symbol))
        .distinct()
        .limit(MAX_PLACEHOLDERS)
        .forEachOrdered(
            symbol ->
                placeholders.put(
                    symbol, Character.toString(1 + placeholders.size()).repeat(symbol.length())));
    return placeholders;
  }

  private static Optional<Template> compile(
      Program program, BiFunction<Program, Layout, Result<QuestionPlan>> planner) {
    return planner
        .apply(program, ONE_SHARD)
        .value()
        .filter(made -> made.compiled().plan().stages().size() == 2)
        .filter(made -> !made.compiled().plan().ticks())
        .filter(made -> sendsOnlyFromFacts(made.compiled().plan().stages().getFirst()))
        .map(
            made ->
                new Template(
                    PlanCodec.encode(made.compiled().plan()),
                    made.compiled().lookBack(),
                    made.covered(),
                    made.compiled().mayWaitLonger()))
        .filter(made -> made.plan.length <= MAX_PLAN_BYTES);
  }

  /** A depot that finds no fact does not run the stage. */
  private static boolean sendsOnlyFromFacts(Stage stage) {
    var withoutFacts = new HashSet<String>();
    stage.tables().stream()
        .map(Table::relation)
        .filter(relation -> relation.kind() instanceof Relation.Static)
        .forEach(relation -> withoutFacts.add(relation.name()));
    List<Rule> rules = stage.strata().stream().flatMap(List::stream).map(Steps::asRule).toList();
    for (int before = -1; before < withoutFacts.size(); ) {
      before = withoutFacts.size();
      for (Rule rule : rules) {
        if (rule.body().stream()
            .allMatch(
                one ->
                    !(one instanceof Literal.Atom atom)
                        || withoutFacts.contains(atom.relation()))) {
          withoutFacts.add(rule.head().relation());
        }
      }
    }
    return stage.sends().stream().noneMatch(send -> withoutFacts.contains(send.relation()));
  }

  /** A stream that only the planner has brought in would pass for empty. */
  private static boolean selectsFromEveryStream(LookupPlan lookup) {
    Plan plan = lookup.plan();
    List<Integer> selected = lookup.selectors().stream().map(FactSelector::stream).toList();
    return plan.stages().getFirst().tables().stream()
        .map(Table::relation)
        .filter(relation -> relation.kind() instanceof Relation.Stream)
        .allMatch(stream -> selected.contains(plan.schema().streamNumber(stream.name())));
  }

  private synchronized Optional<Template> kept(Key key) {
    return Optional.ofNullable(templates.get(key));
  }

  private synchronized Template keep(Key key, Template template) {
    templates.put(key, template);
    while (templates.size() > TEMPLATES_KEPT
        || templates.values().stream().mapToInt(one -> one.plan.length).sum() > PLAN_BYTES_KEPT) {
      templates.pollFirstEntry();
    }
    return template;
  }
}
