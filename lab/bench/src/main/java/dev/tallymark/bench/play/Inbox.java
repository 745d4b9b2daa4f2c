package dev.tallymark.bench.play;

import dev.tallymark.client.Event;
import dev.tallymark.client.Subscription;
import dev.tallymark.client.TallyClient;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/** A subscription that keeps its answers. */
public final class Inbox implements AutoCloseable {
  private static final Duration PATIENCE = Duration.ofMinutes(2);

  private final List<Event.Answer> answers = Collections.synchronizedList(new ArrayList<>());
  private final String program;
  private final Subscription subscription;

  public Inbox(TallyClient tally, String program, int attachments) {
    this.program = program;
    subscription =
        tally.subscribe(
            program,
            attachments,
            event -> {
              if (event instanceof Event.Answer answer) {
                answers.add(answer);
              }
            });
  }

  /** In the order in which they came. */
  public List<Event.Answer> answers() {
    return List.copyOf(answers);
  }

  public Set<List<String>> rows() {
    return answers().stream().map(Event.Answer::values).collect(Collectors.toSet());
  }

  public long through() {
    return subscription.through();
  }

  /** Waits for progress through a time. */
  public Inbox await(long time) throws IOException, InterruptedException {
    if (!subscription.await(time, PATIENCE)) {
      throw new IOException(program + " is stuck at " + through() + ", short of " + time);
    }
    return this;
  }

  @Override
  public void close() {
    subscription.close();
  }
}
