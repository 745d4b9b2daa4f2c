package dev.tallymark.analyzer;

import dev.tallymark.analyzer.lookback.RunScope;
import dev.tallymark.analyzer.lookback.StartPoint;
import dev.tallymark.analyzer.lookback.TableReader;
import dev.tallymark.analyzer.lookback.VersionRules;
import dev.tallymark.analyzer.plan.Layout;
import dev.tallymark.language.core.Program;
import dev.tallymark.language.core.Result;
import java.util.List;
import java.util.Optional;

/**
 * Plans a change of a program's rules or tables at a time T. That takes three runs.
 *
 * <ul>
 *   <li>The old version ends: {@link Compiler#compile} with {@link RunScope#endingAt} T.
 *   <li>The new version gives all that is final later: the same with a {@link StartPoint} at T.
 *   <li>It {@linkplain #catchUp catches up} on what the old ones could still have been waiting on.
 * </ul>
 *
 * <p>For a suspended program, T is its progress. Each {@link TableReader} here is asked for tables
 * by the names that plans have for them, such as {@code region} and {@code region@1f}.
 */
public final class Changes {
  private Changes() {}

  /**
   * Plans the rows that are final by T and catch up. It is empty if no row can, whatever the facts.
   * Its answers have their own stamps, up to T. It ends at T, its {@link RunScope#allTables} name
   * the old tables that it reads, and it can be planned again only by this call.
   *
   * @param run of the new version, with its start at T
   * @param earlier oldest first. Those that cannot be waiting any longer are passed over.
   * @param requestedStart the {@code start} that the program was deployed with
   */
  public static Result<Optional<Compiler.Compiled>> catchUp(
      Program next,
      StartPoint run,
      List<VersionRules.Stopped> earlier,
      long requestedStart,
      TableReader tables,
      Layout layout) {
    return Result.of(Optional.empty(), List.of());
  }

  /** The latest time that a version can wait for, with no fact or tick after {@code newest}. */
  public static long lastWait(VersionRules version, long newest, TableReader tables) {
    return Long.MAX_VALUE;
  }

  /**
   * The least clock of a fact that a change at this time reads, in the new run or its catch-up, if
   * the waits stay as they are. It is {@code Time.NEVER} if the rules set no limit.
   */
  public static long firstFactOfChange(VersionRules version, long at, TableReader tables) {
    return Long.MIN_VALUE;
  }
}
