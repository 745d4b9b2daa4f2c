package dev.tallymark.analyzer.plan;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/** Boolean fields that stored plans may still have. They are read and dropped. */
@Retention(RetentionPolicy.RUNTIME)
@Target(ElementType.TYPE)
@interface RetiredFlags {
  String[] value();
}
