# W17: The locale, the console and the Java client changed values

**Found by** the review of 08e68a77.

**How it showed.** With no locale, an argument that is not ASCII matched nothing. The console rounded held rows, and showed no answers of a program whose name the schema had taken. The Java client stored `?` for half a character.

**Cause.** The JVM decodes arguments by the locale. The console used `JSON.parse`, and compiled the source again for its columns. Java's encoder substitutes.

**Fix.** The launcher takes no locale for UTF-8, and an argument that cannot be decoded is refused. The console parses held rows exactly, and takes the columns from a page. The client rejects half a character in any body.

**Tests.** `PartialResultsIT`, `ClientFaultsTest` and the console's `journey.test.ts`.

**Cost.** An argument cannot hold U+FFFD.
