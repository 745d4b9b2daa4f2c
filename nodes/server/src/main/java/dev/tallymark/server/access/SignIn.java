package dev.tallymark.server.access;

import dev.tallymark.node.fleet.Bearer;
import java.util.function.Consumer;

/** Tells whom a token from an identity provider stands for. */
public interface SignIn {
  sealed interface Verdict {}

  record Known(Bearer bearer) implements Verdict {}

  record Rejected(String reason) implements Verdict {}

  /** The token is good, but its person has no role here. */
  record NoRole(String advice) implements Verdict {}

  record Unavailable(String reason) implements Verdict {}

  /** Calls back once, on any thread. */
  void check(String token, Consumer<Verdict> done);
}
