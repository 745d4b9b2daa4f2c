/** Recognizes and plans lookups: questions that only the facts with certain symbols can decide. */
package dev.tallymark.analyzer.lookup;
