/** What all passes share for reporting on a source. */
package dev.tallymark.language.text;
