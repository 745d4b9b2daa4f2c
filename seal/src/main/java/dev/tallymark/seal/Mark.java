package dev.tallymark.seal;

/** A depot's close of one stream, and how many distinct facts it holds up to that time. */
public record Mark(long through, long count) {
  public static final Mark NONE = new Mark(Time.NEVER, 0);

  public void write(Out out) {
    out.signed(through).natural(count);
  }

  public static Mark read(In in) {
    return new Mark(in.signed(), in.natural());
  }
}
