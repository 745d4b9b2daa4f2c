package dev.tallymark.analyzer.lookback;

import dev.tallymark.language.core.Program;
import dev.tallymark.seal.Time;
import java.util.List;
import java.util.function.ToLongFunction;

/**
 * The tables in which a version differs from the one before.
 *
 * @param nextTables their names, as {@link RunScope#tableName} makes them
 * @param latestAnswer evaluates a program that reads only tables, and whose answers are single
 *     times. The old version's tables have their relations' names. It gives {@link Time#NEVER} for
 *     none.
 */
public record TableChange(List<String> nextTables, ToLongFunction<Program> latestAnswer) {
  public static final TableChange NONE = new TableChange(List.of(), _ -> Time.NEVER);
}
