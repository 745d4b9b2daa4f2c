package dev.tallymark.tally.why;

import dev.tallymark.analyzer.plan.LocalWork;
import dev.tallymark.language.core.Term;
import dev.tallymark.language.core.Term.Variable;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BiPredicate;

/** Finds a few bindings of each of several searches, and lets few more than those leave a depot. */
final class Sampler {
  /** A probe for keys is ended once it has given this many rows. */
  private static final int MAX_ROWS = 2_000;

  /**
   * @param searches only the first that has a usable binding matters
   * @param shown how many bindings are wanted
   * @param enough how many must be found to choose those, and to tell whether there are more
   * @param isUsable may be given only some of a binding's values
   */
  record Wanted(
      List<Search> searches,
      int shown,
      int enough,
      BiPredicate<Search, Map<Variable, Term>> isUsable) {}

  /**
   * @param rows of each search. They may hold tokens.
   * @param found there are at least so many
   */
  record Sample(List<List<List<Term>>> rows, int found) {}

  /** The searches of one request, and the outputs that have their keys. */
  private record Asked(Wanted wanted, List<SplitSearch> searches, List<String> outputs) {}

  /** A key, and the outputs that have the rest of its bindings. */
  private record Completion(Map<Variable, Term> key, Map<String, List<Variable>> parts) {}

  private final Subject subject;
  private final Probes probes;
  private final long expiredThrough;
  private final ProbeProgram keyProbe;
  private final ProbeProgram partProbe;
  private final Map<String, Integer> keySamples = new TreeMap<>();
  private final Map<String, Integer> partSamples = new TreeMap<>();

  /** {@code keys} says how far the search has got. */
  record Outcome(List<Sample> samples, Probes.Outcome keys) {}

  private Sampler(Subject subject, Probes probes, long expiredThrough) {
    this.subject = subject;
    this.probes = probes;
    this.expiredThrough = expiredThrough;
    keyProbe = new ProbeProgram(subject);
    partProbe = new ProbeProgram(subject);
  }

  static Outcome find(Subject subject, Probes probes, long expiredThrough, List<Wanted> wanted) {
    return new Sampler(subject, probes, expiredThrough).run(wanted);
  }

  private Outcome run(List<Wanted> wanted) {
    List<Asked> all = probes.compute(() -> wanted.stream().map(this::ask).toList());
    Probes.Outcome keys =
        probes.sample(
            probes.compute(keyProbe::build),
            keySamples,
            probes.localWork(),
            expiredThrough,
            rows ->
                rows.size() > MAX_ROWS
                    || all.stream()
                        .allMatch(one -> rows.count(one.outputs.getFirst()) >= one.wanted.enough));
    List<List<List<Completion>>> chosen =
        all.stream().map(one -> choose(one, keys.rows())).toList();
    ProbeRows parts = partSamples.isEmpty() ? new ProbeRows() : findParts();
    var samples = new ArrayList<Sample>();
    for (Asked asked : all) {
      var rows = new ArrayList<List<List<Term>>>();
      int found = asked.outputs.stream().mapToInt(keys.rows()::count).sum();
      for (SplitSearch search : asked.searches) {
        var whole = new TreeSet<>(ProbeRows.ORDER);
        List<Completion> completions = chosen.get(samples.size()).get(rows.size());
        for (Completion completion : completions) {
          bindingsOf(completion, parts, asked.wanted.enough)
              .forEach(binding -> whole.add(List.copyOf(search.valuesOf(binding).values())));
        }
        found += Math.max(0, whole.size() - completions.size());
        rows.add(List.copyOf(whole));
      }
      samples.add(new Sample(rows, found));
    }
    return new Outcome(samples, keys);
  }

  private Asked ask(Wanted wanted) {
    List<SplitSearch> searches =
        wanted.searches.stream().map(one -> new SplitSearch(subject, probes, one)).toList();
    List<String> outputs =
        searches.stream()
            .map(one -> keyProbe.output(one.first().columns(), one.first().body()))
            .toList();
    outputs.forEach(output -> keySamples.put(output, wanted.enough));
    return new Asked(wanted, searches, outputs);
  }

  /** For each search, the keys that are followed up. */
  private List<List<Completion>> choose(Asked asked, ProbeRows found) {
    var chosen = new ArrayList<List<Completion>>();
    boolean isServed = false;
    for (SplitSearch search : asked.searches) {
      List<List<Term>> keys = found.of(asked.outputs.get(chosen.size()));
      if (search.hasParts()) {
        keys = isServed ? List.of() : usableAmong(keys, search, asked.wanted);
      }
      isServed |= !keys.isEmpty() && !search.search().isRecursive(subject);
      // Each of the other keys has a binding too.
      int sample = asked.wanted.enough - keys.size() + 1;
      chosen.add(keys.stream().map(key -> askForParts(search, key, sample)).toList());
    }
    return chosen;
  }

  private List<List<Term>> usableAmong(List<List<Term>> keys, SplitSearch search, Wanted wanted) {
    List<Variable> columns = search.first().columns();
    return probes
        .hidden()
        .discloseFirst(
            keys,
            wanted.shown,
            key ->
                wanted.isUsable.test(
                    search.search(), search.valuesOf(ProbeRows.binding(columns, key))));
  }

  private Completion askForParts(SplitSearch search, List<Term> key, int sample) {
    var parts = new LinkedHashMap<String, List<Variable>>();
    for (SplitSearch.Part part : search.parts(key)) {
      String output = partProbe.output(part.columns(), part.body());
      parts.put(output, part.columns());
      partSamples.put(output, sample);
    }
    return new Completion(ProbeRows.binding(search.first().columns(), key), parts);
  }

  private ProbeRows findParts() {
    return probes
        .sample(
            probes.compute(partProbe::build),
            partSamples,
            LocalWork.AT_DEPOTS,
            expiredThrough,
            rows ->
                partSamples.entrySet().stream()
                    .allMatch(one -> rows.count(one.getKey()) >= one.getValue()))
        .rows();
  }

  private static List<Map<Variable, Term>> bindingsOf(
      Completion completion, ProbeRows rows, int most) {
    List<Map<Variable, Term>> bindings = List.of(completion.key);
    for (Map.Entry<String, List<Variable>> part : completion.parts.entrySet()) {
      var longer = new ArrayList<Map<Variable, Term>>();
      for (Map<Variable, Term> binding : bindings) {
        for (List<Term> row :
            rows.of(part.getKey()).stream().limit(most - longer.size()).toList()) {
          longer.add(ProbeRows.binding(part.getValue(), row));
          longer.getLast().putAll(binding);
        }
      }
      bindings = longer;
    }
    return bindings;
  }
}
