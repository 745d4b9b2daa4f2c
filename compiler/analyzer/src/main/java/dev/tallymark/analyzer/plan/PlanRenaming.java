package dev.tallymark.analyzer.plan;

import dev.tallymark.language.core.Term.Variable;
import java.lang.reflect.RecordComponent;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * Compares plans up to the names of their variables. The planner numbers the variables that it
 * makes, so even a rewrite that it only tries changes those names.
 */
public final class PlanRenaming {
  private final Map<Variable, Variable> forward = new HashMap<>();
  private final Map<Variable, Variable> backward = new HashMap<>();

  private PlanRenaming() {}

  /** Whether a one-to-one renaming of variables turns one plan into the other. */
  public static boolean exists(Plan one, Plan other) {
    return new PlanRenaming().matches(one, other);
  }

  private boolean matches(Object one, Object other) {
    return switch (one) {
      case Variable left when other instanceof Variable right ->
          left.type() == right.type()
              && forward.computeIfAbsent(left, _ -> right).equals(right)
              && backward.computeIfAbsent(right, _ -> left).equals(left);
      case List<?> left when other instanceof List<?> right ->
          left.size() == right.size()
              && IntStream.range(0, left.size()).allMatch(i -> matches(left.get(i), right.get(i)));
      case Optional<?> left when other instanceof Optional<?> right ->
          matches(left.stream().toList(), right.stream().toList());
      case Record left when left.getClass() == other.getClass() ->
          Arrays.stream(left.getClass().getRecordComponents())
              .allMatch(part -> matches(valueOf(part, left), valueOf(part, other)));
      default -> one.equals(other);
    };
  }

  private static Object valueOf(RecordComponent part, Object owner) {
    try {
      return part.getAccessor().invoke(owner);
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("a plan's records are public", e);
    }
  }
}
