#![allow(dead_code)]
mod archives;
mod database;
mod ledger;
mod outcome;
mod records;
pub use database::is_older_store;
pub struct Files {
    pub store: Option<Vec<u8>>,
    pub own_entry: Option<Vec<u8>>,
    pub taken_keys: Vec<Vec<u8>>,
}
pub fn convert(
    files: Files,
    _: &str,
    _: &quiet_mesh_core::Fleet,
    _: u16,
) -> anyhow::Result<Vec<((u8, u64), Vec<u8>)>> {
    let Some(store) = files.store else {
        return Ok(Vec::new());
    };
    let (_, mut records) = database::read(store)?;
    archives::upgrade(&mut records)?;
    Ok(records.0.into_iter().collect())
}
