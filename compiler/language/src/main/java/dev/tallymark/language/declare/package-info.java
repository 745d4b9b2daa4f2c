/** Checks declarations: types, relations, schemas and directives. */
package dev.tallymark.language.declare;
