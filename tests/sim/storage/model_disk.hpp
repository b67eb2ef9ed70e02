// A disk that promises no more than POSIX does. At a power cut, each change to a folder's names since that folder's
// last sync is kept or lost by itself, and a file that was not synced keeps only a part of its bytes.
#pragma once

#include <functional>
#include <map>
#include <memory>

#include "base/random.hpp"
#include "job/checkpoint/disk/file_system.hpp"

namespace sennit::sim {

class ModelDisk final : public checkpoint::FileSystem {
 public:
  using Path = checkpoint::Path;
  using Data = std::vector<std::byte>;

  bool make_folder(const Path& path) override { return make(path, true); }
  bool make_file(const Path& path) override { return make(path, false); }
  void write(const Path& path, ConstBytes body, ConstBytes trailer) override;
  void sync(const Path& folder) override;
  void rename(const Path& from, const Path& to) override;
  void remove(const Path& path) override;
  std::vector<std::string> list(const Path& folder) override;
  std::unique_ptr<checkpoint::OpenFile> open(const Path& path) override;
  std::uint64_t identity(const Path& folder) override;

  /// Returns how many changes were lost.
  std::uint64_t cut_power(Random& random) { return cut_power(*root_, random); }
  void wipe() { root_ = std::make_shared<Node>(true); }
  /// The bytes of a file, to damage them.
  Data& bytes(const Path& path) { return node_at(path)->data; }

  /// Called before each change and each read, and again before a file is synced. It may throw, or run other processes.
  std::function<void()> before_each = [] {};

 private:
  class File;
  struct Node;
  using Names = std::map<std::string, std::shared_ptr<Node>>;
  /// Takes the name `from` away and gives the node the name `to`, in one step. Either may be empty.
  struct Change {
    std::string from, to;
    std::shared_ptr<Node> node;
  };
  struct Node {
    bool is_folder = false;
    Names names{}, synced_names{};
    std::vector<Change> changes{};  ///< Those that lead from `synced_names` to `names`.
    Data data{};
    bool is_synced = true;
  };

  static void apply(const Change& change, Names& names);
  static std::uint64_t cut_power(Node& node, Random& random);
  bool make(const Path& path, bool is_folder);
  void change(const Path& folder, const Change& change);
  std::shared_ptr<Node> find(const Path& path) const;
  /// As `find`, but it throws if there is none.
  std::shared_ptr<Node> node_at(const Path& path) const;

  std::shared_ptr<Node> root_ = std::make_shared<Node>(true);
};

}  // namespace sennit::sim
