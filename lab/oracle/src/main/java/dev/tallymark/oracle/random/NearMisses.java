package dev.tallymark.oracle.random;

import dev.tallymark.language.Language;
import dev.tallymark.language.core.Schema;
import dev.tallymark.language.core.Source;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.random.RandomGenerator;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;

/**
 * Programs that are a few small edits away from a given one. The planner has a special way for many
 * shapes, and these are the programs that it could mistake for them.
 */
public final class NearMisses {
  private static final Schema SCHEMA =
      Language.schema(new Source("schema.dl", RandomCases.SCHEMA)).orElseThrow();
  private static final Pattern RULE = Pattern.compile("(?ms)^[+-]?\\w+\\([^\\n]*?:-.*?\\.$");
  private static final Pattern VARIABLE = Pattern.compile("(?<![\\w\"])[a-z]\\d*(?![\\w\"({])");
  private static final Pattern NUMBER = Pattern.compile("(?<![\\w\".:-])\\d+(ms)?(?![\\w\".:])");
  private static final Pattern OPERATOR = Pattern.compile(" (<|<=|>|>=|=|!=) ");
  private static final Pattern FOLD =
      Pattern.compile("\\b(count|(count distinct|sum|min|max|median) \\w+) :");
  private static final Pattern STREAM = Pattern.compile("\\b(scan|move)\\{");
  private static final Pattern RELATION = Pattern.compile("(?<=\\.decl )\\w+");
  private static final Pattern RESULT_INSIDE =
      Pattern.compile(
          "\\b([a-z]\\d*) = (count|sum|min|max|me|perc)[^{}.]*\\{([^{}]|\\{[^{}]*})*?\\{?[^{}]*\\b\\1\\b");
  private static final int MOST_TRIES = 60;

  private final Chance chance;
  private List<String> variables = List.of();

  private NearMisses(Chance chance) {
    this.chance = chance;
  }

  /** Each edit leaves a program that is well formed, though its needs may have no bound. */
  public static String of(String program, RandomGenerator random) {
    var misses = new NearMisses(new Chance(random.nextLong()));
    String text = program.endsWith("\n") ? program : program + "\n";
    int edits = misses.chance.between(1, 4);
    for (int tries = 0; edits > 0 && tries < MOST_TRIES; tries++) {
      String next = misses.edited(text);
      if (!next.equals(text)
          && !RESULT_INSIDE.matcher(next).find()
          && complaints(next) <= complaints(program)) {
        text = next;
        edits--;
      }
    }
    return text;
  }

  /** The oracle does not follow all that the compiler makes of a name that it warns of. */
  private static int complaints(String program) {
    var checked = Language.check(SCHEMA, new Source("program.dl", program));
    return checked.value().isPresent() ? checked.diagnostics().size() : Integer.MAX_VALUE;
  }

  private String edited(String program) {
    if (chance.percent(3)) {
      String name = chance.among(RELATION.matcher(program).results().toList()).group();
      return program.contains(".output " + name) ? program : program + ".output " + name + "\n";
    }
    return replaced(
        program,
        RULE,
        rule -> {
          variables = VARIABLE.matcher(rule).results().map(MatchResult::group).distinct().toList();
          if (variables.isEmpty()) {
            return rule;
          }
          return chance.percent(15) ? rule + "\n" + editedRule(rule) : editedRule(rule);
        });
  }

  private String editedRule(String rule) {
    return switch (chance.between(0, 15)) {
      case 0, 1, 2 -> replaced(rule, VARIABLE, _ -> variable());
      case 3 -> replaced(rule, VARIABLE, _ -> chance.of("_", "_", "2", "\"a\"", "\"d001\""));
      case 4, 5, 6 -> replaced(rule, VARIABLE, this::computed);
      case 7 -> replaced(rule, OPERATOR, _ -> operator());
      case 8 ->
          replaced(rule, NUMBER, _ -> chance.of("0", "1", "7", "(-2)", variable(), partial()));
      case 9 -> replaced(rule, FOLD, _ -> fold());
      case 10 -> replaced(rule, STREAM, old -> old.equals("scan{") ? "move{" : "scan{");
      case 11 -> atAnEnd(rule, () -> "", true);
      default -> atAnEnd(rule, () -> ", " + subgoal(), false);
    };
  }

  private String computed(String value) {
    return chance
        .of(
            "(X + 1)",
            "(X - 2)",
            "(X * 2)",
            "(X / 2)",
            "(X % 3)",
            "(9 - X)",
            "(X + Y)",
            "(X - Y)",
            "(X + Z)",
            "bucket(X, 3)",
            "bucket(X, Y)",
            "max(X, Y)",
            "min(X, Y)",
            "max(X, X + Z)",
            "if(Y > 1, X, X + Z)",
            "if(Y = \"a\", X, Y)",
            "substr(X, 0, 1)",
            "cat(\"d00\", to_string(Z))",
            "upper(X)")
        .replace("Z", partial())
        .replace("X", value)
        .replace("Y", variable());
  }

  private String partial() {
    return "(2 / (to_number(%s) %% 3))".formatted(variable());
  }

  private String subgoal() {
    return chance
        .of(
            "X = Y",
            "X" + operator() + "Y",
            "X" + operator() + computed(variable()),
            computed(variable()) + operator() + "Y",
            "X" + operator() + chance.of("1", "6", "\"b\"", "\"d001\""),
            "region(X, _)",
            "!region(X, \"north\")",
            "quota(X, z)",
            "quota(X, Y)",
            "!quota(X, _)",
            "z = range(0, 2)",
            "move{parcel: X, at: Y}",
            "!move{depot: X, at: Y}",
            "!{ pack{item: X, at: z}, z <= Y + 2, Y - 2 < z }",
            "count : { scan{depot: X, at: z}, z <= Y } " + chance.of("< 2", ">= 2"))
        .replace("X", variable())
        .replace("Y", variable());
  }

  private String fold() {
    return chance.percent(20)
        ? "count :"
        : "%s %s :"
            .formatted(chance.of("sum", "min", "max", "median", "count distinct"), variable());
  }

  private String operator() {
    return chance.of(" < ", " <= ", " > ", " >= ", " = ", " != ");
  }

  private String variable() {
    return chance.among(variables);
  }

  /** Puts text where some subgoal ends, and perhaps takes out the subgoal after it. */
  private String atAnEnd(String rule, Supplier<String> text, boolean dropsNext) {
    var ends = new ArrayList<Integer>();
    var amongSubgoals = new ArrayDeque<>(List.of(true));
    for (int at = rule.indexOf(":-"); at < rule.length(); at++) {
      char c = rule.charAt(at);
      if (amongSubgoals.getFirst() && (c == ',' || c == '}' || at == rule.length() - 1)) {
        ends.add(at);
      }
      if (c == '(' || c == '{') {
        amongSubgoals.push(c == '{' && !Character.isLetter(rule.charAt(at - 1)));
      } else if (c == ')' || c == '}') {
        amongSubgoals.pop();
      }
    }
    int end = chance.between(0, ends.size() - 1);
    int resumed = dropsNext ? Math.min(end + 1, ends.size() - 1) : end;
    return rule.substring(0, ends.get(end)) + text.get() + rule.substring(ends.get(resumed));
  }

  private String replaced(String text, Pattern pattern, UnaryOperator<String> replacement) {
    List<MatchResult> places = pattern.matcher(text).results().toList();
    if (places.isEmpty()) {
      return text;
    }
    MatchResult place = chance.among(places);
    return text.substring(0, place.start())
        + replacement.apply(place.group())
        + text.substring(place.end());
  }
}
