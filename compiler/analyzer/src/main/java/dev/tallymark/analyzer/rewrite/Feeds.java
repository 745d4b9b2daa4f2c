package dev.tallymark.analyzer.rewrite;

import static java.util.Objects.requireNonNull;

import dev.tallymark.analyzer.ir.Dependencies;
import dev.tallymark.analyzer.ir.Literals;
import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.Program;
import dev.tallymark.language.core.Relation;
import dev.tallymark.language.core.Rule;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** What makes each relation grow. That decides who can compute it, and when it may be negated. */
public final class Feeds {
  /** Each includes those before it. */
  public enum Feed {
    /** Nothing: joins over static relations compute all of it before any fact is read. */
    NOTHING,
    /** Its own decisions: it reads only static relations, but recurses through a point. */
    DECISIONS,
    TICKS,
    STREAMS
  }

  private final Dependencies dependencies;
  private final Map<String, Feed> feeds = new HashMap<>();
  private final Set<String> temporal = new HashSet<>();

  private Feeds(Program program) {
    dependencies = Dependencies.of(program);
    for (List<String> component : dependencies.components()) {
      var found = new ArrayList<Feed>();
      for (String name : component) {
        found.add(own(program.relation(name)));
        dependencies.reads(name).forEach(read -> found.add(feeds.getOrDefault(read, Feed.NOTHING)));
        for (Rule rule : dependencies.rules(name)) {
          if (Literals.points(rule.body()).stream().anyMatch(point -> recurses(name, point))) {
            found.add(Feed.DECISIONS);
            temporal.addAll(component);
          }
        }
      }
      Feed feed = Collections.max(found);
      component.forEach(name -> feeds.put(name, feed));
    }
  }

  public static Feeds of(Program program) {
    return new Feeds(program);
  }

  public Dependencies dependencies() {
    return dependencies;
  }

  public Feed feed(String relation) {
    return requireNonNull(feeds.get(relation), relation);
  }

  /** The greatest feed of the atoms in these literals. */
  public Feed feed(List<? extends Literal> body) {
    return Literals.atoms(body).stream()
        .map(atom -> feed(atom.relation()))
        .max(Comparator.naturalOrder())
        .orElse(Feed.NOTHING);
  }

  /** Whether the literal can be evaluated at any moment, with the same result. */
  public boolean fixed(Literal literal) {
    return feed(List.of(literal)) == Feed.NOTHING;
  }

  /** Whether the relation is on a cycle through a point. */
  public boolean temporal(String relation) {
    return temporal.contains(relation);
  }

  /** Whether a literal in a rule for this head reads something that the head feeds. */
  public boolean recurses(String head, Literal literal) {
    int component = dependencies.componentOf(head);
    return Literals.atoms(List.of(literal)).stream()
        .anyMatch(atom -> dependencies.componentOf(atom.relation()) == component);
  }

  private static Feed own(Relation relation) {
    return switch (relation.kind()) {
      case Relation.Stream _ -> Feed.STREAMS;
      case Relation.Tick _ -> Feed.TICKS;
      default -> Feed.NOTHING;
    };
  }
}
