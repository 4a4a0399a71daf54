#include <complex>
#include <iostream>
int main(int c, char **) { std::cout << std::polar(c > 1 ? 2.0 : -2.0, 0.5) << "\n"; }
