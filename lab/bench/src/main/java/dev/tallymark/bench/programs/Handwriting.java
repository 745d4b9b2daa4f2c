package dev.tallymark.bench.programs;

import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Rewrites a program as another analyst would write it: other names, and columns in another order.
 */
final class Handwriting {
  /** The shapes' variables, each with its other names. No name is in two lists. */
  private static final List<String> VARIABLES =
      List.of(
          "p pkg barcode id P",
          "q other p2 Q",
          "c box cont C",
          "o outer c2 O",
          "d site dep here D",
          "e there d2 E",
          "r rt line R",
          "s st code S",
          "t t0 ts when T",
          "u t1 later then U",
          "x deadline eta X",
          "w win slot W",
          "n total k N",
          "m v each M",
          "g area reg G",
          "l link L",
          "f first F");

  private static final List<String> PREFIXES =
      List.of("", "", "my_", "ops_", "cs_", "audit_", "q3_", "tmp_", "kpi_");
  private static final List<String> SUFFIXES =
      List.of("", "", "_v2", "_new", "_report", "_list", "1");
  private static final Pattern RELATION = Pattern.compile("\\.(?:decl|state) (\\w+)");
  private static final Pattern COLUMNS = Pattern.compile("(?<=\\w\\{)[^{}]+");

  /** A comment, a string, or a word that does not name a column. */
  private static final Pattern WORD = Pattern.compile("//.*|\"[^\"]*\"|\\b\\w++(?!:)");

  private Handwriting() {}

  static String rewrite(String source, RandomGenerator random) {
    var names = new HashMap<String, String>();
    List<String> taken = WORD.matcher(source).results().map(MatchResult::group).toList();
    for (String line : VARIABLES) {
      List<String> spellings = List.of(line.split(" ", -1));
      String spelling = any(spellings, random);
      if (!taken.contains(spelling)) {
        names.put(spellings.getFirst(), spelling);
      }
    }
    String prefix = any(PREFIXES, random);
    RELATION
        .matcher(source)
        .results()
        .forEach(
            found -> names.put(found.group(1), prefix + found.group(1) + any(SUFFIXES, random)));
    String renamed =
        WORD.matcher(source)
            .replaceAll(
                word -> Matcher.quoteReplacement(names.getOrDefault(word.group(), word.group())));
    return COLUMNS
        .matcher(renamed)
        .replaceAll(
            found -> {
              List<String> columns = Arrays.asList(found.group().split(", ", -1));
              Collections.shuffle(columns, random);
              return String.join(", ", columns);
            });
  }

  private static String any(List<String> choices, RandomGenerator random) {
    return choices.get(random.nextInt(choices.size()));
  }
}
