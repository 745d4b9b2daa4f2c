package dev.tallymark.node;

/** Which build this process runs, for people to look at. */
public final class Build {
  public static final String PROPERTY = "tallymark.build";
  public static final String NAME = System.getProperty(PROPERTY, "unknown");

  private Build() {}
}
