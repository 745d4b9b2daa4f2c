package dev.tallymark.node.fleet;

import dev.tallymark.seal.In;
import dev.tallymark.seal.Out;
import dev.tallymark.seal.Time;

/**
 * Whom a token stands for. Tokens with one name are one person, who so keeps their programs.
 *
 * @param expires by the wall clock of the node that is called
 */
public record Bearer(String name, Grant grant, long expires, Groups groups) {
  public static final String ADMIN = "admin";

  /** Comes with the groups, before the grant's number, if there are any. */
  private static final int HAS_GROUPS = 64;

  public Bearer(String name, Grant grant, long expires) {
    this(name, grant, expires, Groups.NONE);
  }

  public static Bearer forEver(String name, Grant grant) {
    return new Bearer(name, grant, Time.FOR_EVER);
  }

  public boolean isAdmin() {
    return grant instanceof Grant.Admin;
  }

  /** The founding admin's name is no analyst's, even if an older build has issued it to one. */
  public boolean mayChangeProgramsOf(String author) {
    return isAdmin() || (name.equals(author) && !author.equals(ADMIN));
  }

  public boolean isForEver() {
    return expires == Time.FOR_EVER;
  }

  public void write(Out out) {
    out.text(name).signed(expires);
    if (!groups.equals(Groups.NONE)) {
      groups.write(out.octet(HAS_GROUPS));
    }
    switch (grant) {
      case Grant.Admin _ -> out.octet(0);
      case Grant.Analyst _ -> out.octet(1);
      case Grant.Depot(String depot) -> out.octet(2).text(depot);
      case Grant.Monitor _ -> out.octet(3);
      case Grant.Scanner(String depot) -> out.octet(4).text(depot);
      case Grant.Reader _ -> out.octet(5);
    }
  }

  public static Bearer read(In in) {
    String name = in.text();
    long expires = in.signed();
    int first = in.octet();
    Groups groups = first == HAS_GROUPS ? Groups.read(in) : Groups.NONE;
    Grant grant =
        switch (first == HAS_GROUPS ? in.octet() : first) {
          case 0 -> new Grant.Admin();
          case 1 -> new Grant.Analyst();
          case 2 -> new Grant.Depot(in.text());
          case 3 -> new Grant.Monitor();
          case 4 -> new Grant.Scanner(in.text());
          case 5 -> new Grant.Reader();
          default -> throw new In.Malformed("not a grant");
        };
    return new Bearer(name, grant, expires, groups);
  }
}
