#include <fstream>
#include <iostream>
#include <sstream>
int main(int c, char **) {
  std::ofstream("o.txt") << "some data";
  std::ifstream file("o.txt");
  if (c > 1) file.peek();
  char block[64];
  std::cout << file.readsome(block, sizeof block) << "\n";
  std::stringstream text;
  text << "more";
  while (int size = text.readsome(block, sizeof block)) std::cout.write(block, size);
}
