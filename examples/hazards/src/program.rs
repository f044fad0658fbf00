//! Every `quiet-mesh` command, with one more algorithm.

fn main() -> std::process::ExitCode {
    quiet_mesh::main(quiet_mesh::Catalog::default().with(hazards::Hazards))
}
