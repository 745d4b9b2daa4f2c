/** The syntax tree: what was written, as plain records. */
package dev.tallymark.language.syntax;
