/** Reads text into a syntax tree. */
package dev.tallymark.language.parse;
