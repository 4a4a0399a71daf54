// C++'s streams over text, files and standard input, and complex numbers.
#include <complex>
#include <fstream>
#include <iomanip>
#include <iostream>
#include <sstream>

#include "dice.h"

using namespace std;

static const char *texts[] = {"0", "12", "-7", "+3", "0x1f", "017", "1.5", "1.5cm", "2f", "3i", "1e5", "1E+2x", "1e", ".5", "5.", ".e1", "3.2e-310",
                              "1e-50", "1e-400", "1e50", "-1e999", "123456789012", "abc", "inf", "nan", "2,5", "1.5.5", "1e2e3", "4-5"};

template <class T> static void read() {
  string text = ONE_OF(texts), rest;
  istringstream in(roll(2) ? text + " 9" : text);
  T value = 1;
  bool is_read = bool(in >> value);
  in.clear();
  getline(in, rest);
  cout << text << ": " << is_read << ' ' << value << " before " << rest << '\n';
}

static void print() {
  static const double reals[] = {0, 0.5, -95.55, 1e-5, 123456.789, 1e22};
  static const ios::fmtflags flags[] = {ios::fixed, ios::scientific, ios::left, ios::internal, ios::showpos, ios::showpoint, ios::uppercase};
  ostringstream out;
  out.setf(ONE_OF(flags));
  out.precision(roll(12));
  out.width(roll(14));
  out << ONE_OF(reals) << ' ';
  out << setw(roll(9)) << (long)roll(2000) - 1000;
  out << boolalpha << setw(roll(9)) << !roll(2) << '|';
  cout << out.str() << '\n';
}

static void use_a_file() {
  static const ios::openmode modes[] = {ios::out, ios::app, ios::in | ios::out, ios::in | ios::out | ios::ate};
  string name(1, 'a' + roll(3));
  ofstream out(name, ONE_OF(modes));
  cout << "at " << out.tellp();
  out << ONE_OF(texts) << endl;
  cout << " and " << out.tellp() << '\n';
}

static void update_a_file() {
  static const ios::openmode modes[] = {ios::in | ios::out, ios::in | ios::out | ios::trunc, ios::in | ios::out | ios::ate, ios::in | ios::app, ios::in, ios::out};
  ofstream("d") << "one\ntwo words\n" << string(roll(2) * 9000, 'x') << "\nend\n";
  {
    fstream file("d", ONE_OF(modes));
    for (int left = roll(8); left; left--) {
      string word;
      switch (roll(7)) {
        case 0: getline(file, word); break;
        case 1: file >> word; break;
        case 2: cout << file.peek(); break;
        case 3: file << ONE_OF(texts); break;
        case 4: file.put('#'); break;
        case 5: file.seekg(roll(20)); break;
        case 6: file.flush(); break;
      }
      cout << word.size() << word.substr(0, 9) << (file ? '+' : '-');
      file.clear();
    }
  }
  ifstream file("d");
  string all(file.rdbuf()->in_avail(), ' ');
  cout << file.readsome(&all[0], all.size()) << all.substr(0, 30) << all.substr(all.size() - min(all.size(), 9ul)) << '\n';
}

static void use_standard_input() {
  string word;
  cin.clear();
  if (roll(2)) cin.seekg(roll(12));
  cin >> word;
  if (roll(2)) cin.unget();
  cout << word << " up to " << cin.tellg() << '\n';
}

static void compute() {
  static const double parts[] = {0, 1, -1, 0.5, -4, 1e9, -1e9, 1e-9};
  double real = ONE_OF(parts);
  complex<double> z(real, ONE_OF(parts));
  cout << z << sqrt(z) << asinh(z) << acosh(z) << asin(z) << acos(z) << pow(z, (int)roll(4)) << polar(real, z.imag()) << '\n';
}

struct Farewell {
  ~Farewell() { cout << "a thread_local's destructor\n"; }
};

int main(int, char **argv) {
  static void (*const kinds[])() = {read<double>, read<float>, read<int>, read<long>, read<unsigned>, print, use_a_file, update_a_file, use_standard_input, compute};
  thread_local Farewell farewell;
  dice = atoi(argv[1]);
  for (int i = 0; i < 2000; i++) ONE_OF(kinds)();
}
