package dev.tallymark.engine;

import dev.tallymark.analyzer.plan.Send;
import dev.tallymark.analyzer.plan.Stage;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Holds back the tuples of a stage that are beyond a {@linkplain Send#sample sample}. */
public final class SamplingSink implements Engine.Sink {
  private final List<Send> sends;
  private final Engine.Sink next;
  private final Map<Integer, Set<ByteBuffer>> passed = new HashMap<>();

  private SamplingSink(List<Send> sends, Engine.Sink next) {
    this.sends = sends;
    this.next = next;
  }

  /** It is not saved, so an engine that is restored sends a further sample. */
  public static Engine.Sink of(Stage stage, Engine.Sink next) {
    return stage.sends().stream().allMatch(send -> send.sample() == 0)
        ? next
        : new SamplingSink(stage.sends(), next);
  }

  @Override
  public void accept(int send, Tuple tuple) {
    int sample = sends.get(send).sample();
    Set<ByteBuffer> before = passed.computeIfAbsent(send, _ -> new HashSet<>());
    if (sample == 0 || (before.size() < sample && before.add(ByteBuffer.wrap(tuple.values())))) {
      next.accept(send, tuple);
    }
  }
}
