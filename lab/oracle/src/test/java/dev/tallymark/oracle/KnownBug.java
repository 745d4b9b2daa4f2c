package dev.tallymark.oracle;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;
import java.lang.reflect.Method;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.InvocationInterceptor;
import org.junit.jupiter.api.extension.ReflectiveInvocationContext;
import org.opentest4j.TestAbortedException;

/**
 * A test that shows a bug which is not fixed yet. It is run, and counts as skipped while it fails
 * with this message. If it passes, or fails in another way, it fails the build.
 */
@Target(ElementType.METHOD)
@Retention(RetentionPolicy.RUNTIME)
@ExtendWith(KnownBug.Expect.class)
public @interface KnownBug {
  /** A part of the failure's message. */
  String value();

  final class Expect implements InvocationInterceptor {
    @Override
    public void interceptTestMethod(
        Invocation<Void> test, ReflectiveInvocationContext<Method> method, ExtensionContext context)
        throws Throwable {
      String expected = method.getExecutable().getAnnotation(KnownBug.class).value();
      try {
        test.proceed();
      } catch (AssertionError failure) {
        if (String.valueOf(failure.getMessage()).contains(expected)) {
          throw new TestAbortedException("known bug: " + expected, failure);
        }
        throw failure;
      }
      throw new AssertionError("This test passes now. Remove its @KnownBug.");
    }
  }
}
