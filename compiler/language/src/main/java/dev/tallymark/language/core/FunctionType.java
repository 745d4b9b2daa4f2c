package dev.tallymark.language.core;

import static dev.tallymark.language.core.Type.FLOAT;
import static dev.tallymark.language.core.Type.NUMBER;
import static dev.tallymark.language.core.Type.SYMBOL;
import static dev.tallymark.language.core.Type.TIME;

import java.util.List;
import java.util.Optional;

/** The parameters and the result of a function that has no overloads. */
public record FunctionType(Type result, List<Type> parameters) {
  public static Optional<FunctionType> of(Functor functor) {
    return Optional.ofNullable(
        switch (functor) {
          case STRLEN -> type(NUMBER, SYMBOL);
          case SUBSTR -> type(SYMBOL, SYMBOL, NUMBER, NUMBER);
          case ROUND -> type(FLOAT, FLOAT, NUMBER);
          case FLOOR, CEIL, SQRT, LN, EXP -> type(FLOAT, FLOAT);
          case DIV_ROUND -> type(NUMBER, NUMBER, NUMBER);
          case TO_FIXED -> type(NUMBER, SYMBOL, NUMBER);
          case FORMAT_FIXED -> type(SYMBOL, NUMBER, NUMBER);
          case UPPER, LOWER, TRIM -> type(SYMBOL, SYMBOL);
          case REPLACE -> type(SYMBOL, SYMBOL, SYMBOL, SYMBOL);
          case INDEX_OF -> type(NUMBER, SYMBOL, SYMBOL);
          case SPLIT_PART -> type(SYMBOL, SYMBOL, SYMBOL, NUMBER);
          case START_OF, END_OF -> type(TIME, TIME, SYMBOL, SYMBOL);
          case PART_OF -> type(NUMBER, TIME, SYMBOL, SYMBOL);
          case FORMAT_TIME -> type(SYMBOL, TIME, SYMBOL, SYMBOL);
          default -> null;
        });
  }

  private static FunctionType type(Type result, Type... parameters) {
    return new FunctionType(result, List.of(parameters));
  }
}
