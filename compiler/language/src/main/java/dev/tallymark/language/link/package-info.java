/** Modules, and how they become part of the programs that import them. */
package dev.tallymark.language.link;
