/** Works out how one stage of a finished plan reads the arrangements that its plan names. */
package dev.tallymark.analyzer.arrange;
