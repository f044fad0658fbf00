fn main() -> std::process::ExitCode {
    quiet_mesh::main(quiet_mesh::Catalog::default())
}
