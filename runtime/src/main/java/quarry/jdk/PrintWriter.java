package quarry.jdk;

import java.io.BufferedWriter;
import java.io.Closeable;
import java.io.IOException;
import java.io.OutputStream;
import java.io.OutputStreamWriter;
import java.io.Writer;
import java.nio.charset.StandardCharsets;
import java.util.Locale;

/** It has the job's locale, charset and line separator, and not the machine's. */
@SuppressWarnings("AnnotateFormatMethod") // Jobs are compiled against the JDK's class.
public class PrintWriter extends Writer {
  protected Writer out;
  private final boolean flushesLines;
  private boolean hasFailed;
  private boolean isClosed;

  public PrintWriter(Writer out) {
    this(out, false);
  }

  public PrintWriter(Writer out, boolean flushesLines) {
    this.out = out;
    this.flushesLines = flushesLines;
  }

  public PrintWriter(OutputStream out) {
    this(out, false);
  }

  public PrintWriter(OutputStream out, boolean flushesLines) {
    this(new BufferedWriter(new OutputStreamWriter(out, StandardCharsets.UTF_8)), flushesLines);
  }

  private void attempt(Closeable action) {
    hasFailed |= isClosed;
    try {
      if (!isClosed) {
        action.close();
      }
    } catch (IOException e) {
      hasFailed = true;
    }
  }

  public boolean checkError() {
    if (!isClosed) {
      flush();
    }
    return hasFailed;
  }

  @Override
  public void write(char[] text, int from, int length) {
    attempt(() -> out.write(text, from, length));
  }

  @Override
  public void write(String text) {
    write(text.toCharArray(), 0, text.length());
  }

  @Override
  public void flush() {
    attempt(out::flush);
  }

  @Override
  public void close() {
    if (!isClosed) {
      attempt(out);
    }
    isClosed = true;
  }

  @Override
  public PrintWriter append(CharSequence text) {
    print(text);
    return this;
  }

  @Override
  public PrintWriter append(char letter) {
    print(letter);
    return this;
  }

  public void print(boolean value) {
    write(String.valueOf(value));
  }

  public void print(char value) {
    write(String.valueOf(value));
  }

  public void print(int value) {
    write(String.valueOf(value));
  }

  public void print(long value) {
    write(String.valueOf(value));
  }

  public void print(float value) {
    write(String.valueOf(value));
  }

  public void print(double value) {
    write(String.valueOf(value));
  }

  public void print(char[] value) {
    write(String.valueOf(value));
  }

  public void print(String value) {
    write(String.valueOf(value));
  }

  public void print(Object value) {
    write(String.valueOf(value));
  }

  public void println() {
    write("\n");
    if (flushesLines) {
      flush();
    }
  }

  public void println(boolean value) {
    print(value);
    println();
  }

  public void println(char value) {
    print(value);
    println();
  }

  public void println(int value) {
    print(value);
    println();
  }

  public void println(long value) {
    print(value);
    println();
  }

  public void println(float value) {
    print(value);
    println();
  }

  public void println(double value) {
    print(value);
    println();
  }

  public void println(char[] value) {
    print(value);
    println();
  }

  public void println(String value) {
    print(value);
    println();
  }

  public void println(Object value) {
    print(value);
    println();
  }

  public PrintWriter printf(String format, Object... arguments) {
    write(String.format(format, arguments));
    if (flushesLines) {
      flush();
    }
    return this;
  }

  public PrintWriter printf(Locale unused, String format, Object... arguments) {
    return printf(format, arguments);
  }

  public PrintWriter format(String format, Object... arguments) {
    return printf(format, arguments);
  }
}
