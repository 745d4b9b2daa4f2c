package dev.tallymark.language.parse;

import dev.tallymark.language.core.Diagnostic;
import dev.tallymark.language.core.LinkedText;
import dev.tallymark.language.core.Source;
import dev.tallymark.language.core.Span;
import dev.tallymark.language.grammar.RulesLexer;
import dev.tallymark.language.grammar.RulesParser;
import dev.tallymark.language.syntax.Statement;
import dev.tallymark.language.syntax.Tree;
import dev.tallymark.language.text.Findings;
import dev.tallymark.language.text.Limits;
import dev.tallymark.language.text.Refusal;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.antlr.v4.runtime.ANTLRInputStream;
import org.antlr.v4.runtime.CommonTokenStream;
import org.antlr.v4.runtime.ListTokenSource;
import org.antlr.v4.runtime.Token;

/** The first pass: text to tree. A bad statement is reported and skipped, and reading goes on. */
public final class Parser {
  private final Source source;
  private final Findings findings;
  private final CommonTokenStream tokens;

  private Parser(Source source, Findings findings) {
    this.findings = findings;
    this.source = source;
    tokens =
        new CommonTokenStream(
            new ListTokenSource(tokensToParse(new LinkedText(source.text()).rules())));
    tokens.fill();
    Extrema.mark(tokens.getTokens());
    ContextualKeywords.mark(tokens.getTokens());
  }

  /**
   * The statements that could be read. Empty if a declaration may be among those that could not:
   * checking the rest would then only report the names that are missing.
   */
  public static Optional<Tree> parse(Source source, Findings findings) {
    Optional<Diagnostic> unreadable = unreadable(source);
    unreadable.ifPresent(findings::add);
    return unreadable.isPresent() ? Optional.empty() : new Parser(source, findings).tree();
  }

  /** The modules that a text imports, whether or not the rest of it can be read. */
  public static List<String> imports(String text) {
    return text.contains(".import")
        ? List.copyOf(QualifiedNames.imported(tokensOf(text)))
        : List.of();
  }

  /** Whether a text has an output, which makes it a program and no module. */
  public static boolean hasOutput(String text) {
    return text.contains(".output")
        && tokensOf(text).stream().anyMatch(token -> token.getText().equals(".output"));
  }

  static List<Token> tokensToParse(String text) {
    return FieldColons.split(new ListTokenSource(QualifiedNames.join(tokensOf(text))));
  }

  // The newer streams count code points, and a span counts chars.
  @SuppressWarnings("deprecation")
  private static List<Token> tokensOf(String text) {
    var lexer = new RulesLexer(new ANTLRInputStream(text));
    lexer.removeErrorListeners();
    var all = new CommonTokenStream(lexer);
    all.fill();
    return all.getTokens();
  }

  private static Optional<Diagnostic> unreadable(Source source) {
    String text = new LinkedText(source.text()).rules();
    if (text.length() > Limits.CHARACTERS) {
      return Optional.of(
          Limits.exceeded(
              "the source has more than " + Limits.CHARACTERS + " characters",
              new Span(source, Limits.CHARACTERS, Limits.CHARACTERS + 1),
              "keep data in a `.static` relation or an `.input` file"));
    }
    for (int i = 0; i < text.length(); i += Character.charCount(text.codePointAt(i))) {
      if (Character.getType(text.codePointAt(i)) == Character.SURROGATE) {
        var span = new Span(source, i, i + 1);
        return Optional.of(
            Diagnostic.error("syntax", "the source is not valid Unicode", span, "half a character")
                .help("save the file as UTF-8"));
      }
    }
    return Optional.empty();
  }

  private Optional<Tree> tree() {
    var places = new Places(source);
    Optional<Diagnostic> sql = SqlHints.pasted(tokens.getTokens(), places);
    if (sql.isPresent()) {
      findings.add(sql.get());
      return Optional.empty();
    }
    var unsupported = Unsupported.scan(tokens.getTokens(), places);
    if (!unsupported.isEmpty()) {
      // We have no grammar for these features, so errors in and around them would only be noise.
      unsupported.forEach(findings::add);
      return Optional.empty();
    }
    var parser = new BoundedParser(tokens, places);
    var builder = new Statements(places);
    var statements = new ArrayList<Statement>();
    boolean declarationLost = false;
    while (tokens.LA(1) != Token.EOF && !findings.isFull()) {
      Token first = tokens.LT(1);
      RulesParser.StatementContext parsed = null;
      try {
        parsed = parser.next();
        statements.addAll(builder.build(parsed));
      } catch (Refusal refusal) {
        findings.add(refusal.diagnostic());
        declarationLost |= first.getText().startsWith(".") || findings.isFull();
        if (parsed == null) {
          recover(first.getTokenIndex());
        }
      }
    }
    return declarationLost
        ? Optional.empty()
        : Optional.of(new Tree(source, List.copyOf(statements)));
  }

  private void recover(int failed) {
    if (tokens.index() == failed) {
      tokens.consume();
    }
    while (tokens.LA(1) != Token.EOF && !startsStatement(failed)) {
      tokens.consume();
    }
  }

  private boolean startsStatement(int failed) {
    Token next = tokens.LT(1);
    Token last = tokens.LT(-1);
    if (Places.isDirective(next)) {
      return true;
    }
    boolean apart = next.getStartIndex() > last.getStopIndex() + 1;
    if (last.getType() == RulesLexer.DOT) {
      return apart && last.getTokenIndex() != failed;
    }
    // An unindented atom most likely follows a rule that lacks its full stop.
    boolean continued = List.of(",", ";", ":-", "(", "{").contains(last.getText());
    return !continued
        && next.getCharPositionInLine() == 0
        && next.getType() == RulesLexer.IDENT
        && tokens.LA(2) == RulesLexer.LPAREN;
  }
}
