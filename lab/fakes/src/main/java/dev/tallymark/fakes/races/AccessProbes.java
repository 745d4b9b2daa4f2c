package dev.tallymark.fakes.races;

import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassHierarchyResolver;
import java.lang.classfile.ClassModel;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.CodeElement;
import java.lang.classfile.CodeTransform;
import java.lang.classfile.MethodModel;
import java.lang.classfile.MethodTransform;
import java.lang.classfile.Opcode;
import java.lang.classfile.TypeKind;
import java.lang.classfile.instruction.ArrayLoadInstruction;
import java.lang.classfile.instruction.ArrayStoreInstruction;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.MonitorInstruction;
import java.lang.classfile.instruction.NewObjectInstruction;
import java.lang.classfile.instruction.NewPrimitiveArrayInstruction;
import java.lang.classfile.instruction.NewReferenceArrayInstruction;
import java.lang.classfile.instruction.ThrowInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.MethodTypeDesc;
import java.lang.reflect.AccessFlag;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.regex.Pattern;

/** Rewrites a class so that it tells {@link Accesses} what it reads, writes, makes and locks. */
final class AccessProbes {
  private static final ClassDesc ACCESSES = ClassDesc.of(Accesses.class.getName());
  private static final String OBJECT = "Ljava/lang/Object;";
  private static final String STRING = "Ljava/lang/String;";
  private static final String PHASE = "FakeWorkers.run";
  private static final String MEANWHILE = "FakeWorkers.runMeanwhile";
  private static final String BESIDE = "FakeWorkers.runBeside";

  /** Every thread that writes one of these writes the same word. */
  private static final Set<String> CACHES = Set.of("Cut.hash");

  private static final Pattern CHANGES_A_COLLECTION =
      Pattern.compile(
          "(add|put|remove|set|clear|compute|merge|poll|pop|push|offer|retain|replace|sort|trim"
              + "|flip|enqueue|dequeue|getAndMove).*|or|and|xor|andNot");

  private final Function<String, Optional<byte[]>> classFiles;
  private final Map<String, Set<AccessFlag>> fieldFlags = new HashMap<>();
  private final ClassFile format =
      ClassFile.of(
          ClassFile.ClassHierarchyResolverOption.of(
              ClassHierarchyResolver.ofResourceParsing(AccessProbes.class.getClassLoader())
                  .cached()));

  /** {@code classFiles} takes a class's internal name. */
  AccessProbes(Function<String, Optional<byte[]>> classFiles) {
    this.classFiles = classFiles;
  }

  byte[] addTo(byte[] classFile) {
    ClassModel type = format.parse(classFile);
    return format.transformClass(
        type,
        (builder, element) -> {
          if (element instanceof MethodModel method) {
            builder.transformMethod(
                method, MethodTransform.transformingCode(new InMethod(type, method)));
          } else {
            builder.with(element);
          }
        });
  }

  private Set<AccessFlag> flagsOf(String owner, String name) {
    ClassModel type = format.parse(classFiles.apply(owner).orElseThrow());
    return type.fields().stream()
        .filter(field -> field.fieldName().equalsString(name))
        .map(field -> field.flags().flags())
        .findFirst()
        .or(() -> type.superclass().map(parent -> flagsOf(parent.asInternalName(), name)))
        .orElse(Set.of(AccessFlag.FINAL)); // It is an interface's.
  }

  private final class InMethod implements CodeTransform {
    private final MethodModel method;
    private final String site;

    /** Objects that await their constructors. With none, a constructor's call is to its own. */
    private int unconstructed;

    InMethod(ClassModel type, MethodModel method) {
      this.method = method;
      site = type.thisClass().asSymbol().displayName() + "." + method.methodName().stringValue();
    }

    @Override
    public void atStart(CodeBuilder code) {
      if (site.equals(PHASE)) {
        report(code, "beginPhase", "");
      }
      if (site.equals(MEANWHILE)) {
        report(code, "beginMeanwhile", "");
      }
      if (method.flags().has(AccessFlag.SYNCHRONIZED) && !method.flags().has(AccessFlag.STATIC)) {
        report(code.aload(0), "locked", OBJECT);
      }
    }

    @Override
    public void accept(CodeBuilder code, CodeElement element) {
      switch (element) {
        case FieldInstruction field -> {
          access(code, field);
          code.with(field);
        }
        case InvokeInstruction call -> call(code, call);
        case ArrayLoadInstruction _ -> reportElement(code.dup2(), false).with(element);
        case ArrayStoreInstruction store ->
            below(code, List.of(store.typeKind()), () -> reportElement(code.dup2(), true))
                .with(element);
        case NewPrimitiveArrayInstruction _, NewReferenceArrayInstruction _ ->
            report(code.with(element).dup(), "made", OBJECT);
        case NewObjectInstruction _ -> {
          unconstructed++;
          code.with(element);
        }
        case MonitorInstruction monitor when monitor.opcode() == Opcode.MONITORENTER ->
            report(code.dup().with(element), "locked", OBJECT);
        case ThrowInstruction _ when site.equals(PHASE) ->
            report(code, "endTask", "").with(element);
        default -> code.with(element);
      }
    }

    private void access(CodeBuilder code, FieldInstruction field) {
      String owner = field.owner().asInternalName();
      String name = field.name().stringValue();
      String shown = field.owner().asSymbol().displayName() + "." + name;
      var flags = fieldFlags.computeIfAbsent(owner + "." + name, _ -> flagsOf(owner, name));
      List<TypeKind> value = List.of(TypeKind.from(field.typeSymbol()));
      // An object may not be passed on before its superclass's constructor has run.
      boolean initializes =
          field.opcode() == Opcode.PUTFIELD && method.methodName().equalsString("<init>");
      if (initializes || flags.contains(AccessFlag.FINAL) || CACHES.contains(shown)) {
        return;
      }
      if (flags.contains(AccessFlag.VOLATILE)) {
        switch (field.opcode()) {
          case GETFIELD -> report(code.dup().iconst_0(), "volatileField", OBJECT + "Z");
          case PUTFIELD ->
              below(
                  code, value, () -> report(code.dup().iconst_1(), "volatileField", OBJECT + "Z"));
          default -> {}
        }
      } else {
        switch (field.opcode()) {
          case GETFIELD -> reportField(code.dup(), shown, false);
          case PUTFIELD -> below(code, value, () -> reportField(code.dup(), shown, true));
          default -> reportField(code.aconst_null(), shown, field.opcode() == Opcode.PUTSTATIC);
        }
      }
    }

    private void call(CodeBuilder code, InvokeInstruction call) {
      String owner = call.owner().asInternalName();
      String name = call.name().stringValue();
      if (name.equals("<init>")) {
        code.with(call);
        report(unconstructed > 0 ? code.dup() : code.aload(0), "made", OBJECT);
        unconstructed = Math.max(0, unconstructed - 1);
      } else if (site.equals(PHASE) && owner.endsWith("Workers$Task")) {
        report(report(code.dup(), "beginTask", "I").with(call), "endTask", "");
      } else if (site.equals(BESIDE) && owner.endsWith("Runnable")) {
        report(code, "endMeanwhile", "").with(call);
      } else if (owner.endsWith("Lock") && call.typeSymbol().parameterCount() == 0) {
        int lock = code.allocateLocal(TypeKind.REFERENCE);
        report(code.dup().astore(lock).with(call).aload(lock), "locked", OBJECT);
      } else if (owner.startsWith("dev/tallymark/")) {
        code.with(call);
      } else {
        callLibrary(code, call, owner, name);
      }
    }

    private void callLibrary(CodeBuilder code, InvokeInstruction call, String owner, String name) {
      List<TypeKind> arguments =
          call.typeSymbol().parameterList().stream().map(TypeKind::from).toList();
      if (name.equals("arraycopy")) {
        below(code, arguments.subList(4, 5), () -> reportElement(code.dup2(), true));
        below(code, arguments.subList(2, 5), () -> reportElement(code.dup2(), false));
      } else if (call.opcode() != Opcode.INVOKESTATIC && owner.contains("util/")) {
        boolean writes = CHANGES_A_COLLECTION.matcher(name).matches();
        below(code, arguments, () -> reportAccess(code.dup(), "call", OBJECT, writes));
      }
      code.with(call);
      if (name.equals("clone") || name.startsWith("copyOf") || name.matches("to.*Array")) {
        report(code.dup(), "made", OBJECT);
      }
    }

    /** Takes some values off the stack while the probe looks at what lies below them. */
    private CodeBuilder below(CodeBuilder code, List<TypeKind> values, Runnable probe) {
      List<TypeKind> kinds = values.stream().map(TypeKind::asLoadable).toList();
      int[] slots = kinds.stream().mapToInt(code::allocateLocal).toArray();
      for (int i = slots.length - 1; i >= 0; i--) {
        code.storeLocal(kinds.get(i), slots[i]);
      }
      probe.run();
      for (int i = 0; i < slots.length; i++) {
        code.loadLocal(kinds.get(i), slots[i]);
      }
      return code;
    }

    private void reportField(CodeBuilder code, String field, boolean writes) {
      reportAccess(code.ldc(field), "field", OBJECT + STRING, writes);
    }

    private CodeBuilder reportElement(CodeBuilder code, boolean writes) {
      return reportAccess(code, "element", OBJECT + "I", writes);
    }

    private CodeBuilder reportAccess(CodeBuilder code, String kind, String place, boolean writes) {
      return report(code.loadConstant(writes ? 1 : 0).ldc(site), kind, place + "Z" + STRING);
    }

    private CodeBuilder report(CodeBuilder code, String event, String parameters) {
      return code.invokestatic(
          ACCESSES, event, MethodTypeDesc.ofDescriptor("(" + parameters + ")V"));
    }
  }
}
