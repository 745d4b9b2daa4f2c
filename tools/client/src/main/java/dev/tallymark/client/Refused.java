package dev.tallymark.client;

import java.io.IOException;
import tools.jackson.databind.JsonNode;

/** A node understood the call and said no. Nothing was done, and to repeat it would not help. */
public final class Refused extends IOException {
  private final int status;
  private final transient JsonNode problem;

  Refused(int status, JsonNode problem) {
    super(status + ": " + problem.path("detail").asString("no detail"));
    this.status = status;
    this.problem = problem;
  }

  public int status() {
    return status;
  }

  /** The {@code application/problem+json} body. */
  public JsonNode problem() {
    return problem;
  }
}
