package dev.tallymark.oracle.random;

import dev.tallymark.oracle.random.Shape.Kind;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** Writes a random program: a few layers, each of relations that may read those before. */
final class Programs {
  private final Chance chance;
  private final List<Shape> known = new ArrayList<>();
  private final List<String> lines = new ArrayList<>();
  private int relations;

  Programs(Chance chance, List<Shape> streams) {
    this.chance = chance;
    streams.stream()
        .filter(stream -> World.STREAMS.contains(stream) || chance.percent(12))
        .forEach(known::add);
  }

  String text() {
    if (chance.extreme(50)) {
      return new SinglePoints(chance).text();
    }
    for (int layers = chance.between(0, 3); layers > 0; layers--) {
      if (chance.percent(20)) {
        state();
      } else if (chance.percent(8)) {
        reference();
      } else if (chance.percent(12)) {
        closure();
      } else {
        layer(false);
      }
    }
    layer(true);
    return String.join("\n", lines) + "\n";
  }

  private void layer(boolean last) {
    boolean recursive = chance.percent(30);
    boolean anchored = chance.percent(last ? 60 : 90);
    var group = new ArrayList<Shape>();
    group.add(shape(anchored, !last && !recursive && chance.percent(12)));
    if (recursive && chance.percent(30)) {
      group.add(shape(anchored, false));
    }
    for (Shape shape : group) {
      lines.add(shape.declaration());
      if (!shape.isPrivate() && (last || chance.percent(35))) {
        lines.add(".output " + shape.name());
      }
    }
    boolean temporal = recursive && anchored && chance.percent(45);
    for (Shape shape : group) {
      if (!temporal || chance.percent(40)) {
        lines.add(new Rules(chance, known, List.of()).plain(shape));
      }
      if (temporal) {
        lines.add(new Rules(chance, known, group).temporal(shape));
      }
      if (recursive && (!temporal || chance.percent(25))) {
        lines.add(new Rules(chance, known, group).recursive(shape));
      } else if (!recursive && chance.percent(20)) {
        lines.add(new Rules(chance, known, List.of()).plain(shape));
      }
    }
    known.addAll(group);
  }

  private Shape shape(boolean anchored, boolean secret) {
    var sorts = new ArrayList<Sort>();
    if (secret) {
      sorts.addAll(List.of(Sort.DEPOT, Sort.SIGNER));
    }
    var choices =
        List.of(
            Sort.PARCEL,
            Sort.PARCEL,
            Sort.PARCEL,
            Sort.DEPOT,
            Sort.DEPOT,
            Sort.NUMBER,
            Sort.NUMBER,
            Sort.TIME);
    for (int i = chance.percent(5) ? 0 : chance.between(1, secret ? 1 : 3); i > 0; i--) {
      sorts.add(chance.among(choices));
    }
    if (chance.extreme(20)) {
      sorts.add(Sort.FLOAT);
    }
    if (chance.percent(8)) {
      sorts.add(chance.percent(50) ? Sort.REGION : Sort.FLOAT);
    }
    if (anchored) {
      sorts.add(Sort.TIME);
    }
    return named(Kind.DERIVED, sorts, anchored ? sorts.size() - 1 : -1);
  }

  private void state() {
    var keys =
        List.of(
            List.of(Sort.PARCEL),
            List.of(Sort.PARCEL),
            List.of(Sort.DEPOT),
            List.of(Sort.PARCEL, Sort.DEPOT));
    Shape state = named(Kind.STATE, chance.among(keys), -1);
    lines.add(state.declaration());
    lines.add(new Rules(chance, known, List.of()).change("+", state));
    for (int deletes = chance.among(List.of(0, 1, 1, 1, 2)); deletes > 0; deletes--) {
      lines.add(new Rules(chance, known, List.of()).change("-", state));
    }
    known.add(state);
  }

  // The recursions that the planner looks for, within a window, a parcel, or neither.
  private void closure() {
    String key = chance.of("", "p, ", "w, ");
    var sorts = new ArrayList<>(List.of(Sort.DEPOT, Sort.DEPOT));
    if (!key.isEmpty()) {
      sorts.addFirst(key.equals("p, ") ? Sort.PARCEL : Sort.TIME);
    }
    Shape shape = named(Kind.DERIVED, sorts, key.equals("w, ") ? 0 : -1);
    String edge = "move(p, A, B, t), w = bucket(t, %dms)".formatted(chance.between(3, 8));
    String step =
        chance.of(
            "R(Ka, b), R(Kb, c)",
            "R(Ka, b), R(Kb, c), a != c",
            "R(Ka, b), " + edge.replace("A, B", "b, c"),
            edge.replace("A, B", "a, b") + ", R(Kb, c)");
    String rules = "R(Ka, b) :- %s.\nR(Ka, c) :- %s.".formatted(edge.replace("A, B", "a, b"), step);
    lines.add(shape.declaration());
    lines.add(rules.replace("R", shape.name()).replace("K", key));
    known.add(shape);
  }

  // A relation that never changes, but that the program itself derives.
  private void reference() {
    Shape shape = named(Kind.STATIC, World.REGIONS.sorts(), -1);
    lines.add(shape.declaration().replace(".static", ".decl"));
    String name = shape.name();
    lines.add(
        "%s(%s, %s).".formatted(name, Sort.DEPOT.constant(chance), Sort.REGION.constant(chance)));
    lines.add(
        name
            + chance.of(
                "(d, r) :- region(d, r), d != \"d001\".",
                "(d, r) :- region(d, _), region(_, r), !region(d, r).",
                "(d, r) :- region(d, r), count : { region(_, r) } < 3."));
    if (chance.percent(50)) {
      String step =
          chance.of("R(e, r), region(e, s), region(d, s)", "region(d, s), R(e, s), R(e, r)");
      lines.add(("R(d, r) :- " + step + ".").replace("R", name));
    }
    known.add(shape);
  }

  private Shape named(Kind kind, List<Sort> sorts, int anchor) {
    List<String> columns = IntStream.range(0, sorts.size()).mapToObj(i -> "c" + i).toList();
    String name = (kind == Kind.STATE ? "state" : "rel") + relations++;
    return new Shape(name, kind, columns, List.copyOf(sorts), anchor);
  }
}
