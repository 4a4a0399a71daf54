package quarry.peer.volunteer;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.IOException;
import java.io.OutputStream;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.util.concurrent.locks.LockSupport;
import quarry.runtime.confine.NativeLibrary;

/**
 * The child process of {@link Suspends} on Windows and macOS. It prints a warning before a sleep,
 * and holds that up until it is ended. A fault in these calls into C thus costs only the warning.
 */
public final class SleepMonitor {
  private static final NativeLibrary POWRPROF = new NativeLibrary("powrprof");
  private static final int DEVICE_NOTIFY_CALLBACK = 2;
  private static final int PBT_APMSUSPEND = 4;

  private static final NativeLibrary IOKIT = framework("IOKit");
  private static final NativeLibrary CORE_FOUNDATION = framework("CoreFoundation");
  private static final int CAN_SYSTEM_SLEEP = 0xE0000270;
  private static final int SYSTEM_WILL_SLEEP = 0xE0000280;

  /** The connection to the power management of macOS. */
  private volatile int rootDomain;

  SleepMonitor() {}

  /** Ends with the peer, whose end closes standard input. */
  public static void main(String[] args) throws IOException {
    Thread.setDefaultUncaughtExceptionHandler((_, _) -> Runtime.getRuntime().halt(1));
    SleepMonitor monitor = new SleepMonitor();
    Thread.ofPlatform()
        .daemon()
        .start(Windows.isThisSystem() ? monitor::listenOnWindows : monitor::listenOnMac);
    System.in.transferTo(OutputStream.nullOutputStream());
    System.exit(0);
  }

  private void listenOnWindows() {
    MemorySegment recipient =
        Arena.global().allocateFrom(JAVA_LONG, windowsCallback().address(), 0);
    MemorySegment handle = Arena.global().allocate(ADDRESS);
    if (POWRPROF.call(
            "PowerRegisterSuspendResumeNotification", DEVICE_NOTIFY_CALLBACK, recipient, handle)
        != 0) {
      throw new IllegalStateException("Windows gives no warnings");
    }
  }

  MemorySegment windowsCallback() {
    return callback(
        "heardFromWindows", FunctionDescriptor.of(JAVA_INT, ADDRESS, JAVA_INT, ADDRESS));
  }

  /** Windows waits about two seconds for this to return. */
  int heardFromWindows(MemorySegment context, int event, MemorySegment setting) {
    if (event == PBT_APMSUSPEND) {
      System.out.println(Suspends.WARNING);
      LockSupport.parkNanos(Suspends.HAND_OVER.toNanos());
    }
    return 0;
  }

  private void listenOnMac() {
    MemorySegment callback =
        callback("heardFromMac", FunctionDescriptor.ofVoid(ADDRESS, JAVA_INT, JAVA_INT, JAVA_LONG));
    MemorySegment port = Arena.global().allocate(ADDRESS);
    MemorySegment notifier = Arena.global().allocate(JAVA_INT);
    rootDomain =
        IOKIT.call("IORegisterForSystemPower", MemorySegment.NULL, port, callback, notifier);
    if (rootDomain == 0) {
      throw new IllegalStateException("macOS gives no warnings");
    }
    CORE_FOUNDATION.call(
        "CFRunLoopAddSource",
        CORE_FOUNDATION.callForAddress("CFRunLoopGetCurrent"),
        IOKIT.callForAddress("IONotificationPortGetRunLoopSource", port.get(ADDRESS, 0)),
        CORE_FOUNDATION.symbol("kCFRunLoopDefaultMode").reinterpret(Long.BYTES).get(ADDRESS, 0));
    CORE_FOUNDATION.call("CFRunLoopRun");
  }

  /** A Mac waits 30 s for an answer to either message. */
  void heardFromMac(MemorySegment context, int service, int message, long notification) {
    Runnable allow = () -> IOKIT.call("IOAllowPowerChange", rootDomain, notification);
    if (message == CAN_SYSTEM_SLEEP) {
      allow.run();
    } else if (message == SYSTEM_WILL_SLEEP) {
      Runtime.getRuntime().addShutdownHook(new Thread(allow));
      System.out.println(Suspends.WARNING);
    }
  }

  private MemorySegment callback(String method, FunctionDescriptor signature) {
    try {
      MethodHandle target = MethodHandles.lookup().bind(this, method, signature.toMethodType());
      return Linker.nativeLinker().upcallStub(target, signature, Arena.global());
    } catch (ReflectiveOperationException e) {
      throw new LinkageError(method, e);
    }
  }

  private static NativeLibrary framework(String name) {
    return new NativeLibrary("/System/Library/Frameworks/" + name + ".framework/" + name);
  }
}
