package dev.tallymark.flink.job;

import java.io.Serializable;
import java.util.List;

record Region(String name, List<String> depots) implements Serializable {}
