package dev.tallymark.cli.remote;

/** How a command ended, for scripts. docs/cli.md has the same table. */
public enum Exit {
  DONE(0, "done"),
  NO(1, "refused, or a check failed"),
  USAGE(2, "the command line or a file is wrong"),
  NO_REPLY(
      3,
      "no reply: the outcome is unknown. It is safe to try again, unless the message says that somebody else has made a change since"),
  DENIED(4, "the token is unknown, or may not do this"),
  IN_PART(
      5,
      "done in part: rows were late, facts or answers have expired, or a site was written off or not reached");

  private final int code;
  private final String meaning;

  Exit(int code, String meaning) {
    this.code = code;
    this.meaning = meaning;
  }

  public int code() {
    return code;
  }

  public String meaning() {
    return meaning;
  }
}
