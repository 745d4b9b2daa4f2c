package dev.tallymark.simulator;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.StringWriter;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;
import javax.tools.FileObject;
import javax.tools.ForwardingJavaFileManager;
import javax.tools.JavaCompiler;
import javax.tools.JavaFileManager;
import javax.tools.JavaFileObject;
import javax.tools.SimpleJavaFileObject;
import javax.tools.ToolProvider;
import org.junit.jupiter.api.BeforeEach;

/** The whole system with some edits, compiled in memory, and the checks that can be run on it. */
final class MutatedSystem extends ClassLoader {
  /** Each uses only those before it, which can so stay as they are, already warm. */
  private static final List<String> MODULES =
      List.of(
          "language",
          "seal",
          "analyzer",
          "oracle",
          "storage",
          "engine",
          "node",
          "fakes",
          "catalog",
          "depot",
          "tally",
          "simulator");

  private final Map<String, ByteArrayOutputStream> compiled = new HashMap<>();
  private final Set<String> reloaded = new HashSet<>();

  /** {@code checks} are those that will be run. */
  MutatedSystem(List<Mutant.Edit> edits, List<String> checks) throws IOException {
    super(MutatedSystem.class.getClassLoader());
    int first =
        Stream.concat(
                edits.stream().map(Mutant.Edit::module),
                checks.stream()
                    .map(
                        check ->
                            SeedSearch.of(check).isPresent() ? "simulator" : check.split("/")[0]))
            .mapToInt(MODULES::indexOf)
            .min()
            .orElseThrow();
    reloaded.addAll(MODULES.subList(first, MODULES.size()));
    if (!edits.isEmpty()) {
      compile(Mutant.sourcesAfter(edits));
    }
  }

  /** {@code name} is {@code module/package/Class#method}. */
  Method testNamed(String name) throws ReflectiveOperationException {
    String[] parts = name.split("#");
    return loadClass("dev.tallymark." + parts[0].replace('/', '.')).getDeclaredMethod(parts[1]);
  }

  /** The promise that the test found broken. Any other way to fail is thrown. */
  Optional<String> test(String name) throws ReflectiveOperationException {
    Method method = testNamed(name);
    Class<?> type = method.getDeclaringClass();
    var constructor = type.getDeclaredConstructor();
    constructor.setAccessible(true);
    method.setAccessible(true);
    Object instance = constructor.newInstance();
    try {
      for (Method setUp : type.getDeclaredMethods()) {
        if (setUp.isAnnotationPresent(BeforeEach.class)) {
          setUp.setAccessible(true);
          setUp.invoke(instance);
        }
      }
      method.invoke(instance);
      return Optional.empty();
    } catch (InvocationTargetException thrown) {
      if (thrown.getCause() instanceof AssertionError broken) {
        return Optional.of(String.valueOf(broken.getMessage()));
      }
      throw thrown;
    }
  }

  /** What one seed of the simulator threw. */
  Optional<Throwable> failureOf(long seed) throws ReflectiveOperationException {
    Consumer<String> silence = _ -> {};
    Object report =
        loadClass(Simulation.class.getName())
            .getMethod("run", long.class, OptionalInt.class, Consumer.class)
            .invoke(null, seed, OptionalInt.empty(), silence);
    return ((Optional<?>) report.getClass().getMethod("failure").invoke(report))
        .map(Throwable.class::cast);
  }

  @Override
  protected synchronized Class<?> loadClass(String name, boolean resolve)
      throws ClassNotFoundException {
    String module = name.startsWith("dev.tallymark.") ? name.split("\\.")[2] : "";
    if (!reloaded.contains(module)) {
      return super.loadClass(name, resolve);
    }
    if (findLoadedClass(name) instanceof Class<?> loaded) {
      return loaded;
    }
    try {
      byte[] bytes = bytesOf(module, name);
      return defineClass(name, bytes, 0, bytes.length);
    } catch (IOException e) {
      throw new ClassNotFoundException(name, e);
    }
  }

  /** A check may load the classes once more, and must then get the edits too. */
  @Override
  public InputStream getResourceAsStream(String file) {
    return compiled.get(file.replace(".class", "").replace('/', '.'))
            instanceof ByteArrayOutputStream mutated
        ? new ByteArrayInputStream(mutated.toByteArray())
        : super.getResourceAsStream(file);
  }

  private byte[] bytesOf(String module, String name) throws IOException {
    if (compiled.get(name) instanceof ByteArrayOutputStream mutated) {
      return mutated.toByteArray();
    }
    String file = name.replace('.', '/') + ".class";
    try (InputStream real = getParent().getResourceAsStream(file)) {
      // Other modules' tests are not on the class path, but are built before this one's.
      return real == null
          ? Files.readAllBytes(Mutant.folderOf(module).resolve("target/test-classes/" + file))
          : real.readAllBytes();
    }
  }

  private void compile(Map<Path, String> sources) throws IOException {
    JavaCompiler compiler = ToolProvider.getSystemJavaCompiler();
    List<JavaFileObject> units =
        sources.entrySet().stream()
            .map(
                source ->
                    SimpleJavaFileObject.forSource(source.getKey().toUri(), source.getValue()))
            .toList();
    var errors = new StringWriter();
    try (var files = new IntoMemory(compiler.getStandardFileManager(null, null, UTF_8))) {
      if (!compiler.getTask(errors, files, null, List.of("-proc:none"), null, units).call()) {
        throw new IllegalStateException("a mutant does not compile: " + errors);
      }
    }
  }

  private final class IntoMemory extends ForwardingJavaFileManager<JavaFileManager> {
    IntoMemory(JavaFileManager files) {
      super(files);
    }

    @Override
    public JavaFileObject getJavaFileForOutput(
        JavaFileManager.Location location,
        String name,
        JavaFileObject.Kind kind,
        FileObject sibling) {
      return new SimpleJavaFileObject(URI.create("memory:///" + name), kind) {
        @Override
        public OutputStream openOutputStream() {
          return compiled.computeIfAbsent(name, _ -> new ByteArrayOutputStream());
        }
      };
    }
  }
}
