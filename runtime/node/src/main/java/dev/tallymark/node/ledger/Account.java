package dev.tallymark.node.ledger;

import dev.tallymark.node.fleet.QuestionName;

/** Whom a depot's ledger charges: a program, by its name, and a person. */
public record Account(String program, String author) implements Comparable<Account> {
  /** All questions of one kind share an account, since each has a name of its own. */
  public static Account of(String program, String author) {
    return new Account(QuestionName.account(program), author);
  }

  @Override
  public int compareTo(Account other) {
    int order = program.compareTo(other.program);
    return order != 0 ? order : author.compareTo(other.author);
  }
}
