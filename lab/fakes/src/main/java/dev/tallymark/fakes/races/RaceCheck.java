package dev.tallymark.fakes.races;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;

/**
 * Finds data races between the tasks of a phase, with no threads and no luck. It loads the system
 * again with each access to memory reported to {@link Accesses}, and runs a scenario on {@code
 * FakeWorkers}. A race is a place that two workers touch in one phase, one of them writing, with no
 * lock in common.
 *
 * <p>It sees fields, the elements of arrays, and collections as wholes. It does not see through a
 * {@code MemorySegment} or a {@code VarHandle}.
 */
public final class RaceCheck extends ClassLoader {
  /** No task runs the code of these, and probes would make it slow. */
  private static final Pattern UNWATCHED =
      Pattern.compile("dev\\.tallymark\\.(fakes\\.races|oracle|simulator|depot|catalog)\\..*");

  private final AccessProbes probes = new AccessProbes(this::classFile);

  private RaceCheck(ClassLoader parent) {
    super(parent);
  }

  /** Describes each race that the scenario has. It needs a constructor with no parameters. */
  public static List<String> racesIn(Class<? extends Runnable> scenario)
      throws ReflectiveOperationException {
    var system = new RaceCheck(scenario.getClassLoader());
    var constructor = system.loadClass(scenario.getName()).getDeclaredConstructor();
    constructor.setAccessible(true);
    ((Runnable) constructor.newInstance()).run();
    Object races = system.loadClass(Accesses.class.getName()).getMethod("races").invoke(null);
    return ((Collection<?>) races).stream().map(String::valueOf).toList();
  }

  @Override
  protected synchronized Class<?> loadClass(String name, boolean resolve)
      throws ClassNotFoundException {
    if (!name.startsWith("dev.tallymark.")) {
      return super.loadClass(name, resolve);
    }
    if (findLoadedClass(name) instanceof Class<?> loaded) {
      return loaded;
    }
    byte[] plain =
        classFile(name.replace('.', '/')).orElseThrow(() -> new ClassNotFoundException(name));
    byte[] bytes = UNWATCHED.matcher(name).matches() ? plain : probes.addTo(plain);
    return defineClass(name, bytes, 0, bytes.length);
  }

  private Optional<byte[]> classFile(String internalName) {
    try (InputStream file = getParent().getResourceAsStream(internalName + ".class")) {
      return file == null ? Optional.empty() : Optional.of(file.readAllBytes());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
