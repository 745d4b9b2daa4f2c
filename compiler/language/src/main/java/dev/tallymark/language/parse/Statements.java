package dev.tallymark.language.parse;

import dev.tallymark.language.core.Column;
import dev.tallymark.language.core.Diagnostic;
import dev.tallymark.language.core.Directive;
import dev.tallymark.language.core.Span;
import dev.tallymark.language.grammar.RulesLexer;
import dev.tallymark.language.grammar.RulesParser;
import dev.tallymark.language.syntax.Expr;
import dev.tallymark.language.syntax.Goal;
import dev.tallymark.language.syntax.Name;
import dev.tallymark.language.syntax.Statement;
import dev.tallymark.language.text.Limits;
import dev.tallymark.language.text.Refusal;
import dev.tallymark.language.text.Spelling;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import org.antlr.v4.runtime.Token;

/** Builds statements from ANTLR's nodes. */
final class Statements {
  private static final List<String> HINTS =
      List.of(
          "inline",
          "no_inline",
          "magic",
          "no_magic",
          "brie",
          "btree",
          "btree_delete",
          "overridable");
  private static final String KEY = "key";
  private static final List<String> ROLES = List.of("owner", "clock", "private", "blinded", KEY);

  private static final String OFFSITE = "offsite";
  private static final String LATE = "late";
  private static final List<String> LIMITS = List.of(OFFSITE, LATE);

  private final Places places;

  Statements(Places places) {
    this.places = places;
  }

  List<Statement> build(RulesParser.StatementContext node) {
    Span span = places.of(node);
    return switch (node) {
      case RulesParser.DeclarationContext c -> declarations(c);
      case RulesParser.TypeContext c -> List.of(type(c));
      case RulesParser.OldTypeContext c -> {
        String parent = c.kind.getType() == RulesLexer.NUMBER_TYPE ? "number" : "symbol";
        yield List.of(new Statement.Subtype(places.name(c.IDENT()), new Name(parent, span), span));
      }
      case RulesParser.IoContext c -> io(c);
      case RulesParser.ImportsContext c ->
          c.IDENT().stream()
              .<Statement>map(name -> new Statement.Import(places.name(name), span))
              .toList();
      case RulesParser.LateContext c -> late(c);
      case RulesParser.ClauseContext c -> List.of(clause(c));
      default -> List.of(); // .plan and .pragma
    };
  }

  private List<Statement> declarations(RulesParser.DeclarationContext node) {
    var keyword =
        Statement.Keyword.valueOf(node.kind.getText().substring(1).toUpperCase(Locale.ROOT));
    var columns = node.column().stream().map(this::column).toList();
    var directives = new LinkedHashSet<Directive.Kind>();
    var limits = new HashMap<String, OptionalLong>();
    for (var hint : node.hint()) {
      Name word = places.name(hint.IDENT());
      if (LIMITS.contains(word.text()) || hint.DURATION() != null) {
        addLimit(hint, keyword, limits);
        continue;
      }
      switch (word.text()) {
        case "eqrel" -> throw new Refusal(Unsupported.EQUIVALENCES.at(word.span(), "eqrel"));
        case "input" -> directives.add(Directive.Kind.INPUT);
        case "output" -> directives.add(Directive.Kind.OUTPUT);
        case "printsize" -> directives.add(Directive.Kind.PRINT_SIZE);
        default -> expect(word, "qualifier", HINTS);
      }
    }
    OptionalLong offsite = limits.getOrDefault(OFFSITE, OptionalLong.empty());
    OptionalLong late = limits.getOrDefault(LATE, OptionalLong.empty());
    var statements = new ArrayList<Statement>();
    for (var ident : node.IDENT()) {
      Name name = places.name(ident);
      statements.add(
          new Statement.Declaration(keyword, name, columns, offsite, late, places.of(node)));
      directives.forEach(k -> statements.add(new Statement.Io(k, name, List.of(), name.span())));
    }
    return statements;
  }

  /** Takes {@code offsite 3d} or {@code late 6h}. */
  private void addLimit(
      RulesParser.HintContext hint, Statement.Keyword keyword, Map<String, OptionalLong> limits) {
    Span span = places.of(hint);
    Name word = places.name(hint.IDENT());
    expect(word, "limit", LIMITS);
    boolean isOffsite = word.text().equals(OFFSITE);
    if (keyword != Statement.Keyword.STREAM) {
      String limit = isOffsite ? "an `offsite` limit" : "a `late` limit";
      throw new Refusal(
          Diagnostic.error("misplaced", "only a stream has " + limit, span, "not a stream")
              .help(isOffsite ? "remove it" : "remove it. A program writes `.late scan 6h`"));
    }
    boolean repeated = limits.containsKey(word.text());
    if (hint.DURATION() == null || repeated) {
      throw new Refusal(
          Diagnostic.error(
                  "schema",
                  "`" + word.text() + "` takes one duration",
                  span,
                  repeated ? "a second one" : "has none")
              .help("write it once, as in `" + (isOffsite ? "offsite 3d" : "late 6h") + "`"));
    }
    limits.put(
        word.text(), OptionalLong.of(Constants.millis(places.of(hint.DURATION().getSymbol()))));
  }

  private List<Statement> late(RulesParser.LateContext node) {
    Span span = places.of(node);
    RulesParser.ConstantContext length = node.constant();
    if (node.IDENT().isEmpty()
        || length == null
        || length.minus != null
        || length.value.getType() != RulesLexer.DURATION) {
      String stream = node.IDENT().isEmpty() ? "scan" : node.IDENT(0).getText();
      throw new Refusal(
          SyntaxErrors.error("`.late` takes a stream and a duration", span, "here")
              .help(
                  "write `.late %s 15m`, or `.late %s 0s` to leave late facts out"
                      .formatted(stream, stream)));
    }
    long millis = Constants.millis(places.of(length.value));
    return node.IDENT().stream()
        .<Statement>map(stream -> new Statement.Late(places.name(stream), millis, span))
        .toList();
  }

  private Statement.Attribute column(RulesParser.ColumnContext node) {
    var role = Column.Role.PLAIN;
    boolean isKey = false;
    for (Token token : node.roles) {
      Name word = places.name(token);
      expect(word, "role", ROLES);
      if (word.text().equals(KEY)) {
        isKey = true;
        continue;
      }
      if (role != Column.Role.PLAIN) {
        throw new Refusal(
            Diagnostic.error("schema", "a column has at most one role", word.span(), "its second")
                .note(
                    "the owner and the clock travel with every seal, so neither can be private or blinded"));
      }
      role = Column.Role.valueOf(word.text().toUpperCase(Locale.ROOT));
    }
    return new Statement.Attribute(
        places.name(node.word().getStart()),
        places.name(node.type),
        role,
        isKey,
        Optional.ofNullable(node.constant()).map(this::constant));
  }

  private Expr constant(RulesParser.ConstantContext node) {
    Expr value = Constants.leaf(node.value.getType(), places.of(node.value));
    Span span = places.of(node);
    return node.minus == null
        ? value
        : switch (value) {
          case Expr.Whole whole -> new Expr.Whole(whole.value().negate(), span);
          case Expr.Decimal decimal -> new Expr.Decimal(-decimal.value(), span);
          case Expr.Duration duration -> new Expr.Duration(-duration.millis(), span);
          default ->
              throw new Refusal(
                  SyntaxErrors.error("this constant cannot be negative", span, "remove the sign"));
        };
  }

  private static void expect(Name word, String what, List<String> known) {
    if (!known.contains(word.text())) {
      var error =
          SyntaxErrors.error(
              "unknown " + what + " `" + word.text() + "`", word.span(), "not a " + what);
      throw new Refusal(
          Spelling.suggest(
              error, word.text(), known, "the " + what + "s are " + String.join(", ", known)));
    }
  }

  private Statement type(RulesParser.TypeContext node) {
    Name name = places.name(node.IDENT(0));
    Span span = places.of(node);
    if (!node.members.isEmpty()) {
      return new Statement.Union(name, node.members.stream().map(places::name).toList(), span);
    }
    Name parent = node.parent == null ? new Name("symbol", span) : places.name(node.parent);
    return new Statement.Subtype(name, parent, span);
  }

  private List<Statement> io(RulesParser.IoContext node) {
    var kind =
        switch (node.kind.getType()) {
          case RulesLexer.INPUT -> Directive.Kind.INPUT;
          case RulesLexer.OUTPUT -> Directive.Kind.OUTPUT;
          default -> Directive.Kind.PRINT_SIZE;
        };
    if (node.option().size() > Limits.OPTIONS) {
      throw new Refusal(
          Limits.exceeded(
              "this directive has more than " + Limits.OPTIONS + " options",
              places.of(node),
              "give each once"));
    }
    var options = node.option().stream().map(this::option).toList();
    return node.IDENT().stream()
        .<Statement>map(n -> new Statement.Io(kind, places.name(n), options, places.of(node)))
        .toList();
  }

  private Statement.Option option(RulesParser.OptionContext node) {
    boolean quoted = node.value.getType() == RulesLexer.STRING;
    String value = quoted ? Constants.unescape(places.of(node.value)) : node.value.getText();
    return new Statement.Option(places.name(node.IDENT(0)), value);
  }

  private Statement clause(RulesParser.ClauseContext node) {
    if (node.subsumer != null) {
      throw new Refusal(Unsupported.SUBSUMPTION.at(places.of(node.subsumer), "<="));
    }
    var expressions = new Expressions(places);
    var heads = new ArrayList<Statement.Head>();
    for (var head : node.head()) {
      var effect =
          head.sign == null
              ? Statement.Effect.DERIVE
              : head.sign.getText().equals("+") ? Statement.Effect.INSERT : Statement.Effect.DELETE;
      heads.add(
          new Statement.Head(effect, expressions.atom(head.atom(), head.expr(), places.of(head))));
    }
    Span span = places.of(node);
    Goal body = node.body() == null ? new Goal.All(List.of(), span) : expressions.body(node.body());
    return new Statement.Clause(List.copyOf(heads), body, span);
  }
}
