/** Works out what each answer waits for, and where each rule runs. */
package dev.tallymark.analyzer;
