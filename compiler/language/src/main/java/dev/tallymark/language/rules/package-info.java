/** The passes over each clause. */
package dev.tallymark.language.rules;
