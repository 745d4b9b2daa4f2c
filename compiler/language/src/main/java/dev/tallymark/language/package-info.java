/** Parses and checks rule programs. */
package dev.tallymark.language;
