#include <iomanip>
#include <iostream>
int main(int c, char **) {
  if (c == 1) std::cout << std::boolalpha;
  std::cout << std::setw(6) << false << '|' << 5 << "\n";
}
