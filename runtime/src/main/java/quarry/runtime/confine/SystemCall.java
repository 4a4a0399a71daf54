package quarry.runtime.confine;

/** Linux system calls, with their numbers on x86-64 and on ARM64, where some do not exist. */
enum SystemCall {
  // What the JVM needs in order to load classes, compile, collect garbage and use open pipes.
  READ(0, 63, true),
  WRITE(1, 64, true),
  READV(19, 65, true),
  WRITEV(20, 66, true),
  PREAD64(17, 67, true),
  CLOSE(3, 57, true),
  LSEEK(8, 62, true),
  FSTAT(5, 80, true),
  STAT(4, -1, true),
  LSTAT(6, -1, true),
  NEWFSTATAT(262, 79, true),
  STATX(332, 291, true),
  ACCESS(21, -1, true),
  FACCESSAT(269, 48, true),
  FACCESSAT2(439, 439, true),
  READLINK(89, -1, true),
  READLINKAT(267, 78, true),
  GETDENTS64(217, 61, true),
  GETCWD(79, 17, true),
  DUP(32, 23, true),
  MMAP(9, 222, true),
  MUNMAP(11, 215, true),
  MPROTECT(10, 226, true),
  MREMAP(25, 216, true),
  MADVISE(28, 233, true),
  BRK(12, 214, true),
  MINCORE(27, 232, true),
  MEMBARRIER(324, 283, true),
  FUTEX(202, 98, true),
  SET_ROBUST_LIST(273, 99, true),
  RSEQ(334, 293, true),
  GETTID(186, 178, true),
  GETPID(39, 172, true),
  GETPPID(110, 173, true),
  GETUID(102, 174, true),
  GETEUID(107, 175, true),
  SCHED_YIELD(24, 124, true),
  SCHED_GETAFFINITY(204, 123, true),
  GETCPU(309, 168, true),
  EXIT(60, 93, true),
  EXIT_GROUP(231, 94, true),
  RT_SIGACTION(13, 134, true),
  RT_SIGPROCMASK(14, 135, true),
  RT_SIGRETURN(15, 139, true),
  SIGALTSTACK(131, 132, true),
  RESTART_SYSCALL(219, 128, true),
  CLOCK_GETTIME(228, 113, true),
  CLOCK_GETRES(229, 114, true),
  CLOCK_NANOSLEEP(230, 115, true),
  NANOSLEEP(35, 101, true),
  GETTIMEOFDAY(96, 169, true),
  TIMES(100, 153, true),
  GETRUSAGE(98, 165, true),
  SYSINFO(99, 179, true),
  UNAME(63, 160, true),
  GETRANDOM(318, 278, true),

  // Allowed only with some arguments, or used only to set up the confinement.
  OPENAT(257, 56, false),
  FCNTL(72, 25, false),
  PRCTL(157, 167, false),
  IOCTL(16, 29, false),
  CLONE(56, 220, false),
  CLONE3(435, 435, false),
  TGKILL(234, 131, false),
  PRLIMIT64(302, 261, false),
  SECCOMP(317, 277, false),
  LANDLOCK_CREATE_RULESET(444, 444, false),
  LANDLOCK_ADD_RULE(445, 445, false),
  LANDLOCK_RESTRICT_SELF(446, 446, false);

  /** Whether a confined process may make it with any arguments. */
  final boolean harmless;

  private final int onX86;
  private final int onArm;

  SystemCall(int onX86, int onArm, boolean harmless) {
    this.onX86 = onX86;
    this.onArm = onArm;
    this.harmless = harmless;
  }

  /** Negative if the architecture has no such call. */
  int number(Architecture architecture) {
    return architecture == Architecture.X86_64 ? onX86 : onArm;
  }
}
