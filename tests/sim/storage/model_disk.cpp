#include "sim/storage/model_disk.hpp"

#include <algorithm>
#include <utility>

namespace sennit::sim {

std::shared_ptr<ModelDisk::Node> ModelDisk::find(const Path& path) const {
  std::shared_ptr<Node> node = root_;
  for (const Path& name : path.relative_path()) {
    const auto found = node->names.find(name);
    if (found == node->names.end()) return nullptr;
    node = found->second;
  }
  return node;
}

std::shared_ptr<ModelDisk::Node> ModelDisk::node_at(const Path& path) const {
  if (std::shared_ptr<Node> node = find(path)) return node;
  throw std::system_error(std::make_error_code(std::errc::no_such_file_or_directory));
}

void ModelDisk::apply(const Change& change, Names& names) {
  names.erase(change.from);
  if (!change.to.empty()) names[change.to] = change.node;
}

void ModelDisk::change(const Path& folder, const Change& change) {
  const std::shared_ptr<Node> node = node_at(folder);
  apply(change, node->names);
  node->changes.push_back(change);
}

bool ModelDisk::make(const Path& path, bool is_folder) {
  before_each();
  if (find(path)) return false;
  change(path.parent_path(), {{}, path.filename(), std::make_shared<Node>(is_folder)});
  return true;
}

void ModelDisk::write(const Path& path, ConstBytes body, ConstBytes trailer) {
  before_each();
  const std::shared_ptr<Node> file = node_at(path);
  for (const ConstBytes bytes : {body, trailer}) file->data.insert(file->data.end(), bytes.begin(), bytes.end());
  file->is_synced = false;
  before_each();
  file->is_synced = true;
}

void ModelDisk::sync(const Path& folder) {
  before_each();
  const std::shared_ptr<Node> node = node_at(folder);
  node->synced_names = node->names;
  node->changes.clear();
}

void ModelDisk::rename(const Path& from, const Path& to) {
  before_each();
  change(from.parent_path(), {from.filename(), to.filename(), node_at(from)});
}

void ModelDisk::remove(const Path& path) {
  for (const std::string& name : list(path)) remove(path / name);
  before_each();
  if (find(path)) change(path.parent_path(), {path.filename(), {}, nullptr});
}

std::vector<std::string> ModelDisk::list(const Path& folder) {
  std::vector<std::string> names;
  if (const std::shared_ptr<Node> node = find(folder)) {
    for (const auto& [name, child] : node->names) names.push_back(name);
  }
  return names;
}

class ModelDisk::File final : public checkpoint::OpenFile {
 public:
  File(ModelDisk& disk, std::shared_ptr<Node> node) : disk_(disk), node_(std::move(node)) {}

  std::uint64_t size_bytes() override { return node_->data.size(); }
  void read(std::uint64_t offset, Bytes into) override {
    disk_.before_each();
    if (offset + into.size() > size_bytes()) throw std::system_error(std::make_error_code(std::errc::io_error));
    std::ranges::copy(std::span(node_->data).subspan(offset, into.size()), into.begin());
  }

 private:
  ModelDisk& disk_;
  std::shared_ptr<Node> node_;
};

std::unique_ptr<checkpoint::OpenFile> ModelDisk::open(const Path& path) {
  std::shared_ptr<Node> node = find(path);
  return node ? std::make_unique<File>(*this, std::move(node)) : nullptr;
}

std::uint64_t ModelDisk::identity(const Path& folder) {
  return reinterpret_cast<std::uintptr_t>(node_at(folder).get());
}

std::uint64_t ModelDisk::cut_power(Node& node, Random& random) {
  std::uint64_t lost = 0;
  if (!std::exchange(node.is_synced, true)) {
    node.data.resize(random.below(node.data.size()));
    ++lost;
  }
  for (const Change& change : std::exchange(node.changes, {})) {
    random.chance(0.5) ? apply(change, node.synced_names) : void(++lost);
  }
  node.names = node.synced_names;
  for (const auto& [name, child] : node.names) lost += cut_power(*child, random);
  return lost;
}

}  // namespace sennit::sim
