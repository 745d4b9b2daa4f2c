/** The comparison with Apache Flink: its processes, its side of the benchmark, and the table. */
package dev.tallymark.flink;
