package dev.tallymark.cli.remote;

import dev.tallymark.client.Refused;
import dev.tallymark.client.Superseded;
import dev.tallymark.server.Json;
import java.io.EOFException;
import java.io.IOException;
import java.net.ConnectException;
import java.net.http.HttpTimeoutException;
import java.nio.charset.CharacterCodingException;
import java.nio.file.AccessDeniedException;
import java.nio.file.NoSuchFileException;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import javax.net.ssl.SSLException;
import tools.jackson.core.JacksonException;

/** Why a command stops, in words for the person who ran it. */
public final class Failure extends RuntimeException {
  private static final Pattern PROBLEM = Pattern.compile("(?s)\\d{3}: (\\{.*)");

  private final Exit exit;

  public Failure(Exit exit, String message) {
    super(message);
    this.exit = exit;
  }

  public Exit exit() {
    return exit;
  }

  public static Failure usage(String message) {
    return new Failure(Exit.USAGE, message);
  }

  public static Failure ofFile(Object file, IOException e) {
    String why =
        switch (e) {
          case NoSuchFileException _ -> "there is no such file";
          case AccessDeniedException _ -> "permission denied";
          case EOFException _ -> "it is cut short";
          case CharacterCodingException _ -> "it is not UTF-8 text";
          default -> String.valueOf(e.getMessage());
        };
    return usage(file + ": " + why);
  }

  static Failure ofCall(IOException e) {
    if (e instanceof Refused refused) {
      String detail = refused.problem().path("detail").asString("HTTP " + refused.status());
      return new Failure(
          refused.status() == 401 || refused.status() == 403 ? Exit.DENIED : Exit.NO,
          inCommands(detail));
    }
    if (e instanceof Superseded) {
      return new Failure(Exit.NO_REPLY, String.valueOf(e.getMessage()));
    }
    Throwable last = Objects.requireNonNullElse(e.getCause(), e);
    return new Failure(
        Exit.NO_REPLY, "No node gave a reply (" + why(last) + "). It is safe to try again.");
  }

  /** What went wrong with one attempt. */
  static String why(Throwable e) {
    String message = Objects.requireNonNullElse(e.getMessage(), e.getClass().getSimpleName());
    return switch (e) {
      case SSLException _ -> "TLS failed; is --authority this fleet's authority.pem?";
      case HttpTimeoutException _ -> "it did not reply in time";
      case ConnectException _ -> "nothing listens there";
      default -> detail(message);
    };
  }

  private static String detail(String message) {
    Matcher problem = PROBLEM.matcher(message);
    try {
      return problem.matches()
          ? Json.MAPPER.readTree(problem.group(1)).path("detail").asString(message)
          : message;
    } catch (JacksonException _) {
      return message;
    }
  }

  /** The nodes' advice is for those who speak HTTP. */
  private static String inCommands(String detail) {
    return detail
        .replace("GET /v1/programs", "`tallymark programs`")
        .replace("GET /v1/tokens", "`tallymark token list`")
        .replaceFirst(
            " since you read it: `If-Match`.*",
            " while the command ran. Look at it, and see whether you still want the change.")
        .replaceFirst(
            "Send `Authorization: Bearer TOKEN`.*",
            "The fleet does not know this token. Has it been revoked?");
  }
}
