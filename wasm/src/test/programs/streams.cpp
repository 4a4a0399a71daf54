#include <bits/stdc++.h>

static struct Greeting {
  Greeting() { std::cout << "before main\n"; }
  ~Greeting() { std::cout << "after main\n"; }
} greeting;

static std::mt19937 engine(7);
static int words;

int main(int argc, char **argv) try {
  std::map<std::string, int> counts;
  for (std::string word; std::cin >> word; words++) counts[word]++;
  std::ifstream data("data.txt");
  if (!data) throw std::runtime_error("no data");
  std::ofstream copy("copy.txt");
  copy << data.rdbuf();
  for (auto &it : counts) std::cout << it.first << ' ' << it.second << '\n';
  std::cout << words << ' ' << engine() << ' ' << std::vector<int>(argc).size() << std::endl;
  std::cout << std::default_random_engine(4)() << std::endl;
  std::cerr << "done\n";
  return 10;
} catch (const std::exception &error) {
  std::cerr << error.what();
  return 1;
}
