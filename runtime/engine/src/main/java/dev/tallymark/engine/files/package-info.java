/** Evaluation on files, in Soufflé's formats. */
package dev.tallymark.engine.files;
