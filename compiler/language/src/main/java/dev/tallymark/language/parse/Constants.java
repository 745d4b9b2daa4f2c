package dev.tallymark.language.parse;

import dev.tallymark.language.core.Diagnostic;
import dev.tallymark.language.core.Span;
import dev.tallymark.language.grammar.RulesLexer;
import dev.tallymark.language.syntax.Expr;
import dev.tallymark.language.text.Refusal;
import java.math.BigInteger;

/** Reads the tokens that stand for values. */
final class Constants {
  private static final int MOST_DIGITS = 400;
  private static final String ESCAPES = "\"'\\abfnrtv";
  private static final String ESCAPED = "\"'\\\u0007\b\f\n\r\t\u000b";

  private Constants() {}

  static Expr leaf(int token, Span span) {
    String text = span.text();
    return switch (token) {
      case RulesLexer.IDENT -> new Expr.Variable(text, span);
      case RulesLexer.WILDCARD -> new Expr.Wildcard(span);
      case RulesLexer.STRING -> new Expr.Text(unescape(span), span);
      case RulesLexer.INTEGER -> new Expr.Whole(whole(text, span), span);
      case RulesLexer.UNSIGNED ->
          new Expr.Unsigned(fit(whole(text.substring(0, text.length() - 1), span), 64, span), span);
      case RulesLexer.FLOAT -> decimal(span);
      case RulesLexer.DURATION -> new Expr.Duration(millis(span), span);
      default -> address(span);
    };
  }

  private static BigInteger whole(String text, Span span) {
    if (text.length() > MOST_DIGITS) {
      throw tooLarge(span);
    }
    int radix = text.startsWith("0x") ? 16 : text.startsWith("0b") ? 2 : 10;
    return new BigInteger(radix == 10 ? text : text.substring(2), radix);
  }

  private static Expr decimal(Span span) {
    double value = Double.parseDouble(span.text());
    if (Double.isInfinite(value)) {
      throw tooLarge(span);
    }
    return new Expr.Decimal(value, span);
  }

  static long millis(Span span) {
    String text = span.text();
    int digits = text.length() - (text.endsWith("ms") ? 2 : 1);
    long unit =
        switch (text.substring(digits)) {
          case "ms" -> 1;
          case "s" -> 1_000;
          case "m" -> 60_000;
          case "h" -> 3_600_000;
          default -> 86_400_000;
        };
    BigInteger millis = whole(text.substring(0, digits), span).multiply(BigInteger.valueOf(unit));
    return fit(millis, 63, span);
  }

  /** Soufflé reads an IPv4 address as a signed 32-bit number. */
  private static Expr address(Span span) {
    int value = 0;
    for (String part : span.text().split("\\.", -1)) {
      value = value << 8 | (int) fit(whole(part, span), 8, span);
    }
    return new Expr.Whole(BigInteger.valueOf(value), span);
  }

  private static long fit(BigInteger value, int bits, Span span) {
    if (value.bitLength() > bits) {
      throw tooLarge(span);
    }
    return value.longValue();
  }

  private static Refusal tooLarge(Span span) {
    return new Refusal(
        Diagnostic.error("out-of-range", "this constant is too large", span, "out of range"));
  }

  static String unescape(Span quoted) {
    String text = quoted.text();
    var value = new StringBuilder();
    for (int i = 1; i < text.length() - 1; i++) {
      char c = text.charAt(i);
      if (c == '\\') {
        int known = ESCAPES.indexOf(text.charAt(++i));
        if (known < 0) {
          int end = i + Character.charCount(text.codePointAt(i));
          var span = new Span(quoted.source(), quoted.start() + i - 1, quoted.start() + end);
          throw new Refusal(
              SyntaxErrors.error("unknown escape `" + span.text() + "`", span, "not an escape")
                  .help("for a backslash, as in a pattern, write two: `\\" + span.text() + "`"));
        }
        c = ESCAPED.charAt(known);
      }
      value.append(c);
    }
    return value.toString();
  }
}
