#pragma once

#include <filesystem>
#include <string>

#include "base/secret.hpp"
#include "sennit/settings.hpp"

namespace sennit {

inline constexpr const char* kChosenKeyVariable = "SENNIT_KEY";
/// Set for the ranks by a `sennit mpirun` that passes SENNIT_KEY on, which it does only with SENNIT_ENCRYPT=0.
inline constexpr const char* kKeyExportedVariable = "SENNIT_MPIRUN_EXPORTED_KEY";
/// The nonce that `sennit mpirun` draws for each job. It is the key only of a job without encryption.
inline constexpr const char* kMpirunKeyVariable = "SENNIT_MPIRUN_KEY";

/// The job's secret: `Settings::key`, else the key that `sennit mpirun` offers, else the user's key file, which is
/// mixed with any key that mpirun drew for the job. Only a job without encryption relies on a key that its launcher has
/// sent in the clear. Throws `Error`.
Secret job_key(const Settings& settings);
/// A key for one job, which only holders of the user's key file can work out. Throws as `read_or_make_key_file` does.
Secret key_file_mixed_with(std::string_view nonce);

/// ~/.sennit/key, which a shared home makes the same on every machine. Without a home, a place in /tmp.
std::filesystem::path key_file_path();
/// The text of a key file. A missing one is made, and racing processes all get the winner's key. Throws `Error` if
/// the file or its folder is another user's or open to others.
std::string read_or_make_key_file(const std::filesystem::path& path);

/// The text of a key that only holders of `job_key` can work out, and that differs for each nonce.
std::string key_text_with(const Settings& settings, std::string_view nonce);

/// 256 random bits in hexadecimal.
std::string generate_key_text();

}  // namespace sennit
