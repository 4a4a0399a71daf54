#include <fstream>
#include <string>
int main(int c, char **) {
  std::ofstream("o.txt") << "head\n0000\ntail\n";
  std::fstream file("o.txt");
  std::string line;
  std::getline(file, line);
  if (c > 1) file.seekp(file.tellg());
  file << "1234";
}
